# Two decision ids for the two spellings of a lost key

**Found** by an independent test of restores.

**Symptom.** A cluster is upgraded directly from 0.1.0, finalized and backed up. It approves refunds with the keys `"r0"` to `"r19"`. After a restore they are repeated
without quotes, and 20 of 20 have new decision ids. With the original spelling they keep their ids.

**Cause.** Such a cluster [derives the id from the given spelling](quoted-idempotency-keys.md), as 0.1.0 did, and the restore has lost the first spelling.

**Why no rule for ids fixes it.** Let B be a backup that 0.1.0 took.

1. After B, 0.1.0 may have acknowledged `"r1"` with the hash of `"r1"`, or `r1` with the hash of `r1`. B is the same in both cases. To keep the id of a request
   that is repeated unchanged, a restore of B must hash the given spelling.
2. B stays restorable after the upgrade, also once later backups exist, and does not say which release made a lost decision. The upgraded cluster must therefore hash the given spelling too.
3. After any later backup, the two spellings then give two ids, and that backup is again the same in both cases.

Hashing the unquoted key from `upgrade finalize` or from the first backup on breaks step 2: an unchanged repetition, which is the usual kind, would get a new id after a restore of an earlier backup.
[Stream numbers](decision-ids-across-feature-levels.md) had that defect. A refusal cannot tell a lost key from a new one, so it would have to refuse one spelling for ever, and both are documented.

**What to do.** Repeat a lost request with its original spelling.

**Test.** `KeySpellingTest.keepsTheIdOfALostDecisionThatIsRepeatedWithTheOtherSpelling` is expected to fail.

**Since 0.4.0,** [these rules end at feature level 3](decision-ids-of-upgraded-clusters.md), and the tests named here are replaced.
