# Two snapshots that the third replica could not expose

**Symptom.** Node 3 is down. The disks of nodes 1 and 2 are snapshotted, acknowledge writes, and are restored with a reboot. The cluster was healthy without those writes, and approved a refund twice.

**Cause.** [The earlier proof](two-old-disks.md#what-cannot-be-detected) shows that this equals a power loss, and concludes that a wait would follow every power loss. It follows only a power loss during
an outage of the third zone, which both disks can record.

## The fix

A verified replica records in its hard state each voter that has for 60 s been unreachable or stored none of its generations. Only a contact removes the entry, so it outlasts restarts.
A start without a marker is **unconfirmed** toward a peer if it has recorded a voter other than that peer. A proof admits no pair of which each disk is unconfirmed or a known copy.
`node confirm-disks` clears the condition for one node's present start. One current disk is enough, because verification is safe with one old disk. `accept-data-loss` starts a timeline instead.

| Option | Why not |
|---|---|
| One flag instead of the voters' ids | A cut of the one link between two nodes, and then their reboot, would wait although the third replica knows both. |
| Wait if either disk has the record | One old disk with an old record would then need an operator beside a power loss, which the promise of one old disk forbids. |
| Count the disk as a known copy | An ordinary power loss would need `accept-data-loss`, with its new timeline and its labels. |
| Use only the link's state | A voter whose disk hangs is reachable, and stores no generation. |
| Record it at once | Every power loss that reaches the zones a few seconds apart would need the operator. |
| Store the confirmation | It would also erase the recorded machine, and so revive the certificate of [a clone](return-from-a-block-level-clone.md). |

## Evidence

With the rule switched off, the 7 cases of `DiskConfirmationTest` that expect a wait fail, and 8 of 450 simulator seeds deny an acknowledged event. With it, 1,440 seeds passed, with 56 confirmations and 11 pairs of such snapshots.
My first directed test passed for the wrong reason: a message in transit exposed the snapshots.

The [model of reboots](../../design/clean-reboot.md) was extended with the record, the flag of an answer and the command. It allows two old disks if both record the third voter as silent. It has no generations, machines or moves.

| Rule | Epochs, restarts, clean stops, copies | Result |
|---|---|---|
| As built | 2, 2, 0, 2; 1, 2, 1, 2; 1, 3, 0, 2 | No violation in 10.0, 7.4 and 12.4 million states |
| Without the rule | 2, 2, 0, 2 | An acknowledged entry is lost |
| The operator confirms an old disk | 2, 2, 0, 2 | An acknowledged entry is lost |

## Cost

- One command if two zones reboot after the third has been down for 60 s, also after a slow stop of all zones.
- A comparison of a short list per heartbeat, and one hard state when it changes. Format 4 is written only at feature level 3.
- Snapshots from the first 60 s of the silence remain undetectable here. Only a caller's position can show their loss.
