# Data loss in the metadata group

## The problem

Two [fault runs](fault-suite.md#twelve-seeds-with-operations) accepted a loss that took a schema version from the metadata group. The next version got the same
numbers with other names, and the running client refused every node. By reading, a partition that had applied the lost revision would have ignored the new one, and
given its ids the old meaning. A [review](../measurements/review-of-fixes.md#not-fixed) had found two related faults: a repeated loss could reuse a timeline, and a replica set
that was restored again rejoined under the old id.

Only the chosen designs were built. The other options were rejected on paper.

## A revision that a partition still has

| Option | Verdict |
|---|---|
| Skip the lost numbers, and nothing else | A higher revision that does not extend the partition's own gives stored ids another meaning, and breaks the layouts of deltas. |
| Roll the partitions back | They hold events with the new fields. |
| **The metadata adopts the newest revision that any node reports** | Chosen. A revision is complete, so one is enough. |

A node reports a revision whenever one of its shards is ahead of its own metadata. A partition can commit a revision from its log long after the metadata group has
resumed, because the operator accepts each node's loss separately. After a loss, the leader therefore adds a revision only while every partition has an owner that has applied
all earlier epochs. Partitions store no text, so a version that only they had has none until its file is applied again.

The leader learns of a loss from its own epoch, whose timeline differs from the one in the state. It commits nothing until every node has reported no newer state, or has been
silent for 10 s. A commit before that would overrule a node whose copy has the lost entries.

## A version that only clients have

| Option | Verdict |
|---|---|
| Jump the version, say to 1001 | A version is an index into a list, and any readable gap can be too small. |
| A counter in the descriptor's trailer | Clients of 0.1.0 would keep the lost names. |
| Take the counter from the clock | It would survive the loss of every copy, but gives numbers above 2^53, and trusts a clock. |
| **Count losses in the upper half of the numbers** | Chosen, for the state, the map, revisions and the version on the wire. Users see the lower half of the schema's version. |

The counter rises at the loss and not at the next `schema apply`, so that clients stop encoding lost fields at once. Shards close their connections then, because a paused
client could otherwise send a request with lost ids after they have a new meaning. A client that finds ids missing from a newer descriptor replaces all its codecs, and fails
the requests that the old ones have encoded. It refuses a node whose equal or lower version contradicts its own. That happens only if every copy of the counter was lost.

## Timelines

The counter of metadata losses does not help here, since a partition can lose its disks while the metadata group does not. The metadata records the highest timeline in which any
group has had an owner, and each replica starts its next timeline above that. One number for the cluster makes some partitions skip timelines, which is harmless.

The record follows the owner's first report, and needs the metadata group. Reserving the timeline before its use would close that interval, but would make the recovery
of every partition wait for the group. Destinations of deltas still report the timelines that they have seen.

## A replica set that is restored again

The metadata of a restored cluster lists the partitions that have had no owner yet. A restored node that takes a map in which one of its groups has served deletes its
log, and so counts as lost. It keeps the backup's checkpoints, from which accepted data loss continues in a new timeline.

Treating every node that takes another's map as lost was rejected, because all nodes but one do that in a normal restore. A list of nodes, instead of partitions, would
also name a node that was started empty by mistake and is restored afterwards.

## Verification

Without the change, the three cases of `MetadataLossTest` and the new one of `IncarnationTest` fail: the client keeps the lost version, the metadata accepts a
second version 2 over partitions that have version 3, timeline 1 is used twice, and the restored replica set does not wait.

`fault-test --loopback --rate 3000 --duration 150s --shards 1` ran two or three at a time on eight shared CPUs. Even seeds had three nodes, and odd ones six. No run reported a violation.

| Code | Seeds | Result |
|---|---|---|
| `66f5a8b2` | 720 | Passed |
| `66f5a8b2` | 718, 719, 725, and 726 twice | **Failed:** a backfill exceeded its timeout of about 130 s |
| `66f5a8b2`, and with `3ae6d1ae` | 718, 716 | Stopped early, once the cause was known |
| `0586662b` with only `66f5a8b2` and `3ae6d1ae` | 716, 719, 722, 725, 726 | Passed, in 14 to 18 minutes each |
| The same | 718 | **Failed,** by a mistake of the suite; not repeated |

I first blamed the timeouts on the saturated CPUs, and repeated seed 726 with fewer neighbours. It failed again. The cause was `5d8da4bd`, whose interim scan read a whole
stream for every batch of 256 events. The history store has since replaced that scan, and these seeds have not run on it.

In seed 718 a data loss had applied version 2 before the suite added its extra field. A later rollback to that version rightly kept the field, and the suite expected the
old text. It now rolls back only to texts that a rollback reproduces.
