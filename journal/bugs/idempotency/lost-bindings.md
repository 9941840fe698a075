# An idempotency key took effect twice after its binding was lost

**Found** while the [tokens after accepted data loss](../data-loss/tokens-after-data-loss.md) were fixed, and listed as a known issue.

**Symptom.** One replica set loses its disks, and the operator accepts that. A refund's outcome is kept in the card's partition, but its key was bound in a lost one.
The same key then refunds a charge of another card.

**Cause.** The binding was the only record that a decision consulted outside its own partition.

| Option | Verdict |
|---|---|
| The other partitions send their bindings again before the partition serves | Not built. It reads every outcome of the cluster, needs a new command, and refuses decisions for as long as that takes. |
| The client asks every partition | Released clients do not, and a credential may not see the outcomes of other streams. |
| **The node asks every partition before it binds a key** | Chosen. It changes no format, and so needs no feature level. |

**Fix.** If the partition of a `BIND` is in a later timeline, the node holds the request (`BindingChecks`). Unless the key is bound to a partition that [has its outcome](uncommitted-binding-after-data-loss.md), it reads the key's outcome from every partition
(`KeptOutcomeCheck`). One for another stream or primary key is an `identity_conflict`. A cluster that began before 0.3.0 can have bound the quoted spelling in another partition,
so the timeline of that partition counts too, as soon as the metadata has recorded a loss.

**Test.** `IncarnationTest.refusesAKeptOutcomesKeyForAnotherCardAfterItsBindingWasLost` was an expected failure. On six real processes, 21 of 43 kept keys took effect again with release 0.2.0, and 0 of 39 with the fix.

**Cost.** It is permanent, and also follows a backup into a restored cluster: a new key of such a partition takes one read of every partition, and is refused with `no_quorum`
while any is unavailable. With 24 partitions on a busy machine, the median of 80 serial refunds over HTTP rose from 19 to 24 ms; throughput was not measured. Guarded appends and clusters without an accepted loss are not affected.

**Elsewhere.** A backup cuts bindings after outcomes, so a restore keeps no outcome without its binding. An event's identity is in one partition.

**Running calls.** A call that has bound its key before the loss, and whose second step is still on its way after the operator has accepted it, has no outcome for the search to find.
[That has its own entry](decisions-across-a-data-loss.md).
