# Incarnations, timelines and feed cursors

## The problem

Two reproducers showed it. One backup was restored twice with the same configuration, which `restore` accepted: a cursor of the first restored
cluster skipped 60 of 60 approvals of the second, and its token was accepted without being reflected. And the runbooks told operators to restart
feed consumers without a cursor after any restore or accepted data loss, which pays every old refund again once the provider has forgotten its key.

Tokens and cursors were a cluster id and a number for each partition. Both kinds of recovery reuse those numbers.

## A new id for every restore

Nodes are restored by separate commands that cannot reach each other. Only the last option was built.

| Option | Why not |
|---|---|
| Record used ids in the backup directory | It may be read-only or a copy, and a node's restore may be repeated legitimately. |
| Jump to a random range of offsets | 19 bits are free, and offsets must keep rising. |
| The metadata group commits an id after the start | Clients that connect before that hold a provisional id, and every request would need a check. |
| A second id beside `cluster_id` in `WELCOME` | Clients of 0.1.0 would ignore it and stay wrong, and could not share tokens with new ones. |
| The lowest node always proposes at once | A restore without that node's zone never starts. With a timeout for the others, two ids arise whenever the first node loads its checkpoints for longer. |
| **Each node proposes a map with a random id; the lowest restored node of a waiting majority wins** | Chosen. No format and no client changes. |

The winner also needs [the locks of a majority](../bugs/backup/restore-with-two-zones.md). The price of the choice is that the
`cluster_id` of the status differs from the configured one.

A node that is restored while others of the earlier incarnation still run takes their map, and [counts as a lost disk](metadata-loss.md#a-replica-set-that-is-restored-again).

## Cursors

| Option | Why not |
|---|---|
| Skip feed numbers at a fork, as offsets do | The feed is read by point lookups of consecutive numbers, and 0.1.0 cursors are counts. |
| Store the time of the last outcome | A cluster and its restored copy can run at the same time, and log time can be set back. |
| Store the current timeline's id and a count | After a second restore of one backup, the cluster has never heard of that timeline. |
| **Store a count for every timeline met** | Chosen. The position is the longest prefix that any of them shares with the cluster's lineage. |

Counts never fall, because a restore of a later backup brings back outcomes that were consumed. The first timeline and those of restores are named by
their cluster's id, so a cursor of 0.1.0 is the case of one timeline and keeps its format. The timeline of an accepted loss has a random id: its number
would repeat if the same old disk were accepted twice. `LineageTest` forks any earlier history at random, and checks that each outcome is delivered once.

The client resolves the cursor, because only it sees all partitions and so can tell a foreign cursor from a partition that lost everything. The first
page after a fork costs a second round trip.

## Marks

A connector needs to know which of its writes were kept. A mark is each partition's offset and one hash of the timelines at those offsets. It is
a logged command and not a read: after an accepted loss a read can be served before the owner's first command, and would then report the old timeline.
