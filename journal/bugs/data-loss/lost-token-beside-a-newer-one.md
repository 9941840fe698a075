# A newer token hid a lost one

**Found** by the reading that led to [the history of epochs](../../design/epoch-history.md), and listed as a limit until now.

**Symptom.** After two disks were rolled back, a read with a lost token was refused. With a newer token beside it, or merged into it, the read was answered without the lost event.

**Cause.** A token kept only the highest offset of a partition's timeline, and a request merged its tokens.

**Fix.** A request keeps up to four offsets of each timeline, and `Token.merge` does so for offsets that are at least 2^19 apart, which is half of what an election skips. Beyond four, the offset that is closest to the next one goes, so those before the largest gaps stay.

| Option | Result |
|---|---|
| Keep offsets that are 2^29 apart, half of a restart's gap | Built first, and wrong. Nodes that start from a cold snapshot skip once in the lost history and once in the new one, by 2^30 plus a random part each. The two offsets are then closer than 2^29 in three of four cases in which the new one is higher. `RolledBackDisksTest` showed that both histories skip. |
| Put the epoch into tokens | Rejected. A rollback repeats epochs, and no released client could parse any token. |
| `merge` keeps all offsets, as a request does | Rejected. Nearly every merged token would have a form that release 0.4.0 cannot parse. |

**What remains.** `merge` hides a lost offset if the two histories have skipped to within 2^19 of each other, which by calculation is one such rollback in 1,000.

**Test.** `RolledBackDisksTest.refusesALostTokenThatIsGivenBesideALaterOneOrMergedWithIt`, and three cases of `TokenTest`. Its case of a repeated partition now has two equal offsets, because rising ones are valid.

**Cost.** A token that is merged across an election can grow to four times its size, and nodes and clients of 0.4.0 refuse it with `invalid_token`.
