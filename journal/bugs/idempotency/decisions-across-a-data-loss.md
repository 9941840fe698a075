# A running decision took effect after its binding was lost and replaced

**Found** while [lost bindings](lost-bindings.md) were fixed, and listed as a known issue.

**Symptom.** A call binds its idempotency key, and an accepted data loss takes the binding. The key then takes effect for another card, and so does the second step of the first call.

**Cause.** `DECIDE` relied on a `BIND` of any age. The first fix assumed that every node learns of a loss from the metadata within 2 s. A node whose disk stalls stores no metadata, but still answers reads.

**Fix.** From feature level 2, a node that finds a key unbound in a later timeline first commits a **fence** in every partition (`FencingBarrier`), and only then searches for kept outcomes.
It does so once for each timeline of each such partition. A partition counts its fences in its replicated state (`DecisionFences`).

- A replica with a fence checks the binding of each `DECIDE`: it repeats the `BIND` unless the binding [cannot have been replaced](replaced-binding-in-one-partition.md) (`BindingRenewal`).
  The request then carries the count that the replica had applied before the check.
- The owner refuses a decision with a lower count than that of its log, with `no_quorum`. An unchecked one has count 0.
- A checked `BIND` or `DECIDE` is refused unless its partition is still in the timeline that the replica had applied before the check.

A decision therefore either precedes the fence in the log, where the search finds it, or was checked after the loss. No clock and no metadata take part, and a new owner inherits the count.
A partition that loses its fences is itself in a later timeline, in which every decision is checked. Like tokens, the rule needs a partition not to [reuse a timeline](../../design/metadata-loss.md#timelines).

**A second loss.** The first fix acted only when the cluster's highest timeline rose. A loss that starts a timeline which another partition or the metadata group already has raises nothing, and so had neither the wait nor the read barrier.
That follows from the code, and was not run. Fences count the timelines of each partition separately (`KeptOutcomeCheckTest.fencesEveryPartitionOnceForEachLoss`).

**Tests.** Three cases of `DecisionAcrossLossTest` cover a logged decision, one behind an uncommitted fence, and a change of owner with a restart. The first replaces the expected failure, whose partition was told nothing at all.
`MetadataLossTest.refusesADecisionThatWasCheckedBeforeAnotherCallSearchedForItsOutcome` covers the nodes, and `KeptOutcomeCheckTest` the order of the requests.

**Run.** On six real processes, the disks of one replica set stalled with logged refunds while the other set lost its partitions. Before the fix, 6 of 16 keys refunded two cards in two of three runs. With it, none did in two runs.

**Cost.** After an accepted loss, every decision takes one more read, permanently. The first new key of an affected partition after each loss and each start of a node takes one write in every partition,
is refused while any partition refuses writes, and makes the running decisions retry. One command, two frame types and one checkpoint field are new. Throughput was not measured.

**Elsewhere.** Guarded appends and events have their identity in one partition. A [lost quoted binding](lost-quoted-binding.md) also depended on the metadata.

## Before `upgrade finalize`

Release 0.2.0 cannot apply a fence, so the first fix stays for that level (`AcceptedLossTracker`). A node binds no new key in a partition that has lost data until its metadata has shown the loss for 2 s.

| Where the `DECIDE` is when its node learns of the loss | Rule |
|---|---|
| Not received yet | The node checks its binding. It does the same without a known loss if the request or the node was delayed by a second. |
| In that check, on the link to the owner, or in the owner's queue | It gets `no_quorum`, and its retry is checked. |
| Logged, but not committed | The owner proves no read until it has committed, so the search for kept outcomes finds it. |

A node that learns of the loss later, or runs 0.2.0, applies none of these rules. Refusing all new keys of such partitions instead would stop the decisions of any cluster that ever accepted a loss for the whole upgrade.
