# Verifying an old, empty or damaged disk

## Problem

Raft assumes that a disk keeps what it acknowledged. If A and B commit an entry, B loses its disk and A is cut off, then B and C elect an
owner without the entry. A disk restored from a backup looks consistent, so a replica cannot tell its own age.

## The rule

A replica starts unverified unless its marker in tmpfs survived and the disk is not behind it. An unverified replica follows and applies,
but does not vote, count in a quorum or confirm a read. It becomes verified when:

1. Both peers have answered its nonce with their epoch and last entry, after syncing them. Before answering, a peer drops that
   replica's votes and acknowledgements.
2. Its durable log is at least as up to date as the best answer. It gets entries from the owner or, if there is none, from that peer.
3. The replicas known to have lost their disks are not a majority, unless the highest epoch is 0, as in a new cluster.
4. It has synced the highest epoch, with its vote in that epoch marked as used.

[Membership changes](membership.md) add rules for learners and for a voter that restarts during a move.

"Lost" is part of the hard state, so a restart does not turn an emptied disk into a merely unverified one.

## What the paper version left open

These came from reasoning while writing the code, not from failing seeds.

| Question | Decision |
|---|---|
| Which of a peer's answers counts? | The lowest, or the target would move for ever under load. An answer from a lost disk is replaced by later ones, but always whole: its empty log combined with a later "no longer lost" would drop committed entries. |
| How are incarnations ordered, if a wiped disk cannot count them? | They are not. They are random, and the party that relies on a reply checks an echo: votes and read proofs echo the requester's incarnation, and acknowledgements echo a session number that the owner raises at each new nonce. |
| Is one "verified" flag per follower enough? | No. A delayed verified acknowledgement could then validate the index of a later unverified one, so the owner takes the index only from verified acknowledgements. |
| Is copying from a peer that is not an owner safe? | Yes, if its log is more up to date at the time of each batch. It then holds every committed entry that the copier holds. |
| What is a new cluster? | At first "every log is empty". That also matched two lost disks beside a replica that had voted but stored nothing, so it is now "epoch 0". |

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

## Limits

- An old backup restored together with a reboot is not known to be lost. Two of those at once, or one beside a lost disk, can lose
  acknowledged writes without any wait for the operator.
- A reboot while another zone is down waits for that zone. Trusting a consistent disk instead failed 10 of 157 seeds.
