# The token of a lost write was accepted beside a newer offset

**Found** by an independent check of random histories on real processes.

**Symptom.** After accepted data loss, a read with a lost write's token answered without that write and without an error, if it had a second, newer token of that partition,
or if its client had `readYourWrites` and had written there since.

**Cause.** `Token.merge` and the client kept the highest offset of each partition. An offset implies the lower ones only within its timeline.

**Fix.** Both keep the highest offset of each timeline, and the read sends them all. The replica already checked each position.

**Test.** Both cases of `MetadataLossTest.refusesTheTokenOfALostWriteBesideANewerOffset` failed before. The finder's script and its control pass on real processes.

**Cost.** None without an accepted loss. A token that was merged across one is longer, and release 0.2.0 refuses its text as an `invalid_token`. A token that contains a lost write stays invalid whatever is merged into it.

**Elsewhere.** The HTTP API and `velocity get` use `Token.merge`. Feed cursors hold a count for each timeline. A client's own lost writes still cause no error.
