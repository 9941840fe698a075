# A copy confirmed a wrong entry that no current result showed

- **Found by** an independent test of the fix in [copy-confirmed-too-early.md](copy-confirmed-too-early.md).
- **Symptom.** The owner had one wrong bit, with valid checksums, in an amount of a sliding `max`, behind a larger, older amount. A third replica copied it. When the larger amount expired, the two outvoted and overwrote the correct replica, and all answered the wrong maximum without a label.
- **Cause.** A probe hashed a key's current results, not its stored entries, and a copy counted as independent once the digests agreed after a complete pass.

## Fix

A pass now covers all window state from which a later result follows.

| State | How it is compared |
|---|---|
| Entries of `min`, `max`, `first`, `last`, `count_distinct`, and of sums and counts by bucket | A probe names a range of one key's entries in one column (`EntryRange`). A batch has at most 32,768 entries, and the next continues within the key |
| Times in exact sliding totals, which are not stored by key | A running sum of value × hash of the time, per column (`TimeChecksums`) |
| Expired entries that a late guarded append reads | Like other entries, back to the lateness bound or the start of the guard |
| A key that the owner and its copy have both lost | While a voter is an unconfirmed copy, followers send their own probes to the owner, which logs them. The copy needs a whole pass of every other voter |

Each batch has the hash of the previous one, so a pass with a lost batch does not count. Neither does one across a change of the schema.

Correct replicas have equal entries, whichever checkpoints they started from: two sets of unexpired entries differ only if some later result can, apart from sums of 0, which are left out.
`TestReplica` now checks this at every restart in the processor's tests.

Rejected: a copy that never counts as independent. After one replaced disk, every later divergence would need an operator.

- **Tests.** Ten cases of `WindowProbesTest` failed before the fix. `DivergenceTest.confirmsNoCopyThatLacksAKeyOfAFollower` fails without the followers' probes.
- **Cost.** A few multiplications when an event enters and leaves a sliding total. A pass takes longer where keys have more than about 16 entries, and a copy is unconfirmed for that long. Meanwhile a digest command has up to three times its 32 KiB.
- **Elsewhere.** Stored records enter the digest only when they are written. After that, only their files' checksums protect them.
