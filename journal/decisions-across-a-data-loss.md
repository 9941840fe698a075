# A running decision took effect after its binding was lost and replaced

**Found** while [lost bindings](lost-bindings.md) were fixed, and listed as a known issue.

**Symptom.** A call binds its idempotency key, and an accepted data loss takes the binding. The key then takes effect for another card, and so does the second step of the first call.

**Cause.** `DECIDE` relied on a `BIND` of any age.

**Fix.** Every node learns of a loss from the metadata (`AcceptedLossTracker`). No format or message changes, so the rules also hold for released clients.

| Where the `DECIDE` is when its node learns of the loss | Rule |
|---|---|
| Not received yet | The node reads the binding, and repeats the `BIND` unless that names this partition and [cannot have been replaced](replaced-binding-in-one-partition.md) (`BindingRenewal`). It does the same without a known loss if the request or the node was delayed by a second. |
| In that check, on the link to the owner, or in the owner's queue | It gets `no_quorum`, and its retry is checked. |
| Logged, but not committed | The owner proves no read until it has committed, so the search for kept outcomes finds it. |

A node binds no new key in a partition that has lost data until its metadata has shown that loss for 2 s, so that the other nodes have it too.

**Tests.** `MetadataLossTest.refusesADelayedDecisionWhoseLostBindingWasReplaced` was an expected failure, and passes with the same steps and assertion. `bindsTheKeyOfADelayedDecisionAgain` and
two cases of `DecisionAcrossLossTest` failed without their rules. The sequence of the former expected failure also passes on three real processes. The wait and the check after a delay have only the unit test `AcceptedLossTrackerTest`.

**Cost.** After an accepted loss, every decision takes one more read, permanently. New keys of the affected partitions wait for 2 s after each loss and, on one node, after each of its starts.
Without a loss, only a decision that was delayed by a second takes the read. Throughput was not measured.

**Elsewhere.** Guarded appends and events have their identity in one partition.

**What remains.** The 2 s are an assumption. A node that executes or forwards decisions, but gets the metadata more than 2 s after another node or still runs 0.2.0, applies none of the rules.
`DecisionAcrossLossTest.answersNoReadBeforeTheLoggedDecisionCommitsIfTheMetadataIsLate`, an expected failure, shows that a read then misses the running decision.

| Alternative without that assumption | Why it was not built |
|---|---|
| Write each new binding of such a partition to all partitions | It permanently multiplies the writes and the storage of those keys by the partition count. |
| Log each loss in every partition, and let `DECIDE` name the last loss that its check knew | It needs a new command, checkpoint field and request format. It is the fix that is left to try. |

A node also checks the binding if the decision's own partition is in a later timeline, which it knows before the metadata does. Without that, `MetadataLossTest.bindsTheKeyOfADelayedDecisionAgain` failed once on a busy machine.
