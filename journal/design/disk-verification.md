# Verifying an old, empty or damaged disk

## Problem

Raft assumes that a disk keeps what it acknowledged. If A and B commit an entry, B loses its disk and A is cut off, then B and C elect an
owner without the entry. A disk restored from a backup looks consistent, so a replica cannot tell its own age.

## The rule

A replica starts unverified unless its marker in tmpfs survived and the disk is not behind it, and [a peer confirms that](../bugs/data-loss/return-to-previous-machine.md). An unverified replica follows and applies,
but does not vote, count in a quorum or confirm a read. It becomes verified when:

1. Both peers have answered its nonce with their epoch and last entry, after syncing them. Before answering, a peer drops that
   replica's votes and acknowledgements.
2. Its durable log is at least as up to date as the best answer. It gets entries from the owner or, if there is none, from that peer.
3. Every answer counts. A lost replica counts only the answers of verified peers. Its own answer counts only once it has both, and then
   names the best of the three logs.
4. It has synced the highest epoch, with its vote in that epoch marked as used.

A [clean reboot](clean-reboot.md) needs only one peer. [Membership changes](membership.md) add rules for learners and for a voter that restarts during a move.

"Lost" is part of the hard state, so a restart does not turn an emptied disk into a merely unverified one.

## What the paper version left open

These came from reasoning while writing the code, not from failing seeds.

| Question | Decision |
|---|---|
| Which of a peer's answers counts? | The lowest, or the target would move for ever under load. An answer from a lost disk is replaced by later ones, but always whole: its empty log combined with a later "no longer lost" would drop committed entries. |
| How are incarnations ordered, if a wiped disk cannot count them? | They are not. They are random, and the party that relies on a reply checks an echo: votes and read proofs echo the requester's incarnation, and acknowledgements echo a session number that the owner raises at each new nonce. |
| Is one "verified" flag per follower enough? | No. A delayed verified acknowledgement could then validate the index of a later unverified one, so the owner takes the index only from verified acknowledgements. |
| Is copying from a peer that is not an owner safe? | Yes, if its log is more up to date at the time of each batch. It then holds every committed entry that the copier holds. |
| What is a new cluster? | At first "every log is empty". That also matched two lost disks beside a replica that had voted but stored nothing, so 0.1.0 used "epoch 0". That matched three lost disks. Now [the operator says it](cluster-creation.md). |

## Accepting data loss

`velocity node accept-data-loss` waives rule 3, and rule 1 for a peer that has been silent for a second. The replica still catches up
with every peer that answers. If one did not answer, it skips a million epochs, so that it reuses none that the silent peer may have seen. Should
that peer return with committed entries that were given up, it stops following, and its status asks for its data directory to be emptied.

## Evidence

100,000 simulator seeds with 45,202 wiped and 45,122 restored disks passed, with power loss on all nodes, crashes during bootstrap and
frames replayed from earlier incarnations. Removing the nonce check, the catch-up, the ban on votes, the ban on acknowledgements or the
distrust after a reboot each failed within 100 seeds (`simulator.md`).

Three parts were removed without failing 5,000 seeds: dropping earlier votes, dropping earlier acknowledgements, and not voting in the adopted
epoch. Their windows may be too narrow for random faults, or other parts may cover them with three voters. They stay, with directed tests.

## What 0.1.0 got wrong

| Fault | Cause | Change |
|---|---|---|
| One old, one empty and one lagging disk refunded 60 of 60 charges twice | Rule 3 waited only if two disks were *known* to be lost. An old disk on a rebooted machine is not known to be. | The present rule 3 |
| One replica set of six nodes returned empty, and was healthy | Epoch 0 passed for a new cluster | [Cluster creation](cluster-creation.md) |
| A marker outside tmpfs was restored with the data, and vouched for it | Only its path was checked | It needs tmpfs, and holds a hash of the boot id, its device and its inode. The check compares device numbers, because the JDK looks a mount up by its path. |

The checkers missed the first two because nothing produced them. The simulator's injector refused a second disk fault while one awaited repair,
and the fault suite waited for full recovery after each fault. Both treated paired faults as outside the promise, although the promise there is
to wait. The simulator also started its clusters from empty disks, so it depended on the epoch 0 rule. It models the marker as memory, so only
`MarkerFileTest` covers the third.

Both now end with paired faults. With each fault put back:

| Fault | Simulator | Fault suite |
|---|---|---|
| Waits only for two known losses | 10 of the first 45 seeds fail, the first at seed 10: two owners of one epoch, or a denied event | Fails at the first `old-and-empty-disk`, with 14,711 violations |
| Epoch 0 is new | 10 of the first 53 seeds fail, the first at seed 1: a denied event | Fails at the first `empty-replica-set`, with 9,459 violations |
| A lost replica reports its own log instead of the best | Not caught in 1,500 seeds; a directed test catches it | Not run |

The stricter rule has a price: a lost disk beside a reboot waits for the operator even if nothing is missing. Counting a lost replica's answer
once it has both others limits that to the moment before those answers, instead of the whole rebuild. The simulator found no lost write after its operator had accepted such a
wait with all nodes up. The price also broke a documented use: `cluster stop` deleted the markers, so a later start with one emptied directory waited. It now keeps them.

A partition with three empty disks has no record of its timeline. A second such loss started timeline 1 again, and a surviving merchant
ignored the new event, whose delta number it had seen. Destinations already send their delivered numbers to every source replica, so the new
timeline now also skips the one that those belong to.

## Limits

- [Two old disks](../bugs/data-loss/two-old-disks.md) that nothing exposes can lose acknowledged writes without any wait. Requiring two verified peers for every proof
  would close that, and would make each power loss on all nodes wait for an operator.
- A power loss while another zone is down waits for that zone. Trusting a consistent disk instead failed 10 of 157 seeds.
- If all three disks of a partition are lost a second time and no reachable node has seen the lost timeline, its epochs are used again, but [not its offsets](../bugs/data-loss/tokens-after-data-loss.md#timelines).
