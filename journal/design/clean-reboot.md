# A clean reboot while a zone is down

## Problem

A reboot loses the marker, so the node needs both peers to prove that its disk is not an old copy. With one zone down, a routine reboot in
a second zone stopped every partition until an operator accepted data loss, although both disks were intact.

## Options

| Option | Result |
|---|---|
| Trust a disk that recorded a clean shutdown | A copy of that disk records it too. |
| The stopping replica gives its peer a token, or the peer stores one on disk | A model check lost an acknowledged entry: a delayed message, or a restore of the peer's disk, revives a used token. |
| Delete the marker at such a shutdown | It blocks process restarts that worked before. |
| The peer issues a certificate and holds it in memory | Chosen |

## The rule

1. A verified voter that stops with exactly one reachable peer, known to be verified, ends all Raft activity and marks itself as suspended with that peer.
2. The peer generates a random certificate. The replica syncs it in its hard state.
3. Verification requests carry it. The peer binds it to the first nonce that presents it. Any other request of that replica deletes it, and so does
   a change of the voters.
4. A replica that is not lost is verified by that confirmation or, if its suspended marker has survived, by any answer of that peer.

The replica can therefore never write again before the peer has used up the certificate. The code departs from the model in one point: a repeated request
of the same incarnation gets the same unbound certificate, or a retransmission would invalidate the one that is being synced. A replica in a joint
configuration does not suspend, and a peer in one confirms no certificate, because the change can end without that peer ([review](../measurements/review-of-fixes.md)).

## Evidence

The simulator crashes the shutdown at a random step, reboots with or without the marker, replays old frames, and restores the disk of the shutdown
later, just before the peer is cut off. 20,000 seeds passed: 14,000 plain, 4,500 with moves and 1,500 with
schema changes. They had 12,017 suspensions and 2,462 such restores.

| Defect put in | Result |
|---|---|
| Any nonce can use a bound certificate | 10 of the first 1,317 seeds fail |
| The marker stays verified | 3 of 1,500 seeds fail |
| A request without the certificate does not delete it | Not caught in 1,500 seeds; `CleanRebootTest` catches it |

The first sweep had 5 failures in 2,300 seeds. All were in the new fault itself, which started operations after the final audit had begun.

## Limits

- The peer's process must outlive the reboot.
- A suspended replica needs that peer even after a mere process restart. If nodes stop in the order 3, 2, 1, then 2 and 3 cannot serve without 1, as they could before. [Serving would be unsafe](../bugs/data-loss/clean-stop-order.md).
