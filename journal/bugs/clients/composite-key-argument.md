# `get` read 0 for a composite key with a space beside its comma

**Found by** an independent test of inputs, with `'4000, m1'` and `4000.0,m1`.

**Cause.** The rules for a key were applied to the joined text. **Fix:** `ValueFormat.parseCompositeKey` applies them to each part. No other command takes a composite key.

**Test.** `ImportCommandTest.appliesTheValueRulesToEachPartOfACompositeKey`. **Cost:** none.
