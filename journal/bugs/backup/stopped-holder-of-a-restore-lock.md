# Restored nodes waited for the stopped holder of a lock

**Found** by an independent test of the recovery fixes.

**Symptom.** Node 1 takes the [lock](restore-with-two-zones.md) of node 2 and stops. Nodes 2 and 3 are two whole zones, and waited until it returned.

**Cause.** Only the holder released a lock. A timeout could not do that: a silent holder may have stored its map, so there could be two incarnations.

**Fix.** The nodes agree on the id by single-decree Paxos, whose quorum is a majority with two whole zones. After 10 s the next node proposes with a higher ballot, and continues with the holder's id.
A holder that returns so joins with its disk intact, whether or not it had stored the map.

| Step | A restored node |
|---|---|
| `QUERY` | Reports its state, from which the lowest node takes the next ballot |
| `PROMISE` | Refuses lower ballots, and reports the proposal that it has accepted |
| `ACCEPT` | Stores the id, and the restore tokens of all nodes that have taken part |
| `LOCK` | Learns that a quorum has accepted. Only then does the id verify its disk |

**Why tokens.** An id verifies a disk because the node has never served under it, which is no longer certain for an old id. Nodes 1 and 3 may have acknowledged writes while node 2 was paused, before node 3
was replaced and restored again. Each restore therefore has a random token in the `.restored` marker. If a node's token differs from the accepted one, the id is not continued, and a new one needs every node.
A node that has never taken part can have joined only as a lost disk, which needs both other zones.

**Tests.** `RestoredStartTest.startsTwoZonesWhileTheHolderOfALockIsStopped` failed before. `RestoredMapTest` loses random requests and replies, and restores a node again.

**Cost.** Two more round trips at the first start. All nodes of a restore still need the same release. `HELLO` may have 5 KiB, for four bytes per node.

**Elsewhere.** `cluster init` has no lock.

## Peers with another configuration

Restored nodes whose `nodes` differed in ids or zones refused each other's steps, but said only that they waited for two zones. They now report the refusal; see `RestoredStartTest.namesAPeerWithOtherConfiguredNodes`.
