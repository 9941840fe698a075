# A node that returns to its previous machine

## How it showed

An independent test of replication stopped node 2, copied its data directory to another machine and ran it there. Nodes 1 and 2 then acknowledged
20 events and 20 refunds while node 3 was down. With node 1 down, node 3 and node 2 on its first machine, which had not rebooted, served at once:
every charge was refunded twice, and the events were gone. The same test named the variant with a [suspended marker](../../design/clean-reboot.md) as a lead, and
the manual listed a third as a limit: a virtual machine that is rolled back with its memory.

## Cause

A marker proves that no later run happened on its own machine. Verification took it as proof that no later run happened anywhere.

## The fix

Only the peers can know of a run elsewhere. A run on another machine has no marker, so it needs both peers, or the one that holds its certificate.
They now store that it happened.

1. A replica begins a **generation**, a number with a random id, at each start, and once per second while its log grows. Its hard state holds its
   history: a base number, up to which all generations count as its own, and the ids after that.
2. Replicas exchange their durable histories, and what they have stored of each other. A peer replaces a stored generation only by that of a history which contains it.
3. A replica that learns of a generation which its history lacks is **suspect**. It loses its marker and its verification, and continues above that number.
4. An answer to a nonce counts only after that peer has stored the requester's generation. A vote counts only after such a comparison, which a reset
   connection makes necessary again.
5. A marker counts once a voter whose own disk is verified or has a marker has compared without objection. For a suspended marker that must be its peer, unless
   that peer has lost its disk. My first version lacked this exception, and hung after a stop of all nodes with one emptied directory.
6. The base number rises only on a verified replica, and only to a generation that a voter has stored. Every later run that is verified by both peers
   therefore has a higher number than the base of any disk that was left behind, however often that disk restarts.
7. A verified replica passes on what it has stored of third parties, so a rebuilt or new replica knows it before it vouches.

| Option | Why not |
|---|---|
| A run counter without ids | The old disk reaches any number by restarting alone. |
| Run numbers in the nodes' handshake | An empty peer would accept whichever disk it meets first, and the simulator could not run it. |
| Never trust a marker | Every crash would need both other zones. |

After accepted data loss, generation numbers jump with the timeline. Otherwise a replica that was given up would return and accuse both others.

## Where else I looked

The suspended marker, a rebuilt third disk, a new voter that never reached the moved node, and a rollback of disk and marker within one run or of the
running process all had the fault, and are fixed. A certificate did not: it is in the peer's memory and is used once. The metadata group runs the same code.
[Two old disks](two-old-disks.md) use the same evidence.

## Evidence

`OldDiskTest` has the directed cases; with the exchange switched off, the 14 that expect a wait fail. The simulator has a new fault that moves a node,
lets the third replica lag, and returns the node; with the exchange switched off, 10 of the first 94 seeds fail.

With the fix, 600 seeds and 3,000 with moves passed. One earlier seed with moves showed a deadlock: a replica with a marker and an outdated configuration
could not compare with a deleted voter, so its rebooted peers never counted its answer. It now copies their log while it waits. On real processes the
test's script ends with no lost event and no repeated refund, as does its control.

The rules were also checked exhaustively in a small model of one partition, with elections, verification, certificates, disk copies and moves. It
reduces a generation to whether the current disk and its copy contain it, so the numbers of rule 6 are argued and simulated, and not model-checked. It has no membership changes.

| Rule | Epochs, restarts, clean stops, delayed messages | Result |
|---|---|---|
| As built | 1, 2, 1, 0; 2, 2, 0, 0; 1, 3, 0, 0; 1, 2, 0, 1 | No violation in 2.5, 4.5, 5.3 and 7.8 million states |
| As built, one zone down | 2, any, 3, 0 | Both other replicas can always be verified |
| No generations | 1, 2, 0, 0 | Two owners of one epoch |
| Without rule 4 | 1, 2, 0, 0 | Two owners |
| A rebooted or lost peer vouches | 1, 3, 0, 0 | Two owners |
| A lost replica is verified before it has stored both peers' generations | 1, 3, 0, 0 | Two owners. My first version had this defect |

## Cost

- A process restart needs one round trip and two more syncs before the replica votes. It needs one peer that is verified or has a marker, which a majority needed anyway.
- A partition under load writes three hard states per second on each replica, inside the group commits.
- Hard state format 3 and two message types, written only at the second feature level. A cluster has the fault until its upgrade is finalized.

## What remains

A return to a suspended marker is invisible if the one peer that knew of the later run has lost its disk too. Both disks that had the later writes are then gone, and
all three nodes are in the state of a clean stop with one emptied directory. `CleanRebootTest` has both histories.
The return cannot be told apart, but the run in between mostly can: a disk that is known to be a copy no longer resumes by its certificate, and so needs both peers
(`CleanRebootTest.needsBothPeersOnAnotherMachineWithCopiedFiles`, which failed before). That left block-level clones, until [the machine was recorded](return-from-a-block-level-clone.md). The cost is that copying a node's files to another machine while a zone
is down stops its partitions until that zone returns. Waiting or warning at the return was rejected, because it would also follow every stop of all nodes with one lost disk.
The rule only removes a way to be verified. A model without generations, in which every disk ignores its certificate, has no violation in 1.6 and 3.2 million states.
A rollback with memory is invisible if the only reachable peer has seen nothing after the snapshot: it went down within a second of it, or before. That peer and the
rolled-back node are then in exactly the state of a history in which the later writes never happened, and in which they must serve ([proof](two-old-disks.md#what-cannot-be-detected)).
