# The manual and the examples did not say how to reverse a charge of unknown outcome

**Found by** an earlier fault test. A caller gave up on a paused node and reversed the charge. The reversal was declined with `event_not_found`, and the charge was stored afterwards.

**Cause.** `outcome_unknown` allows the append to take effect later, but nothing told callers to settle it before a correction.

**Fix.** `docs/develop/decisions.md` does, and `FraudScorer.reverseAuthorization` repeats the append before it reverses. The late copy is then a duplicate.

**Test.** `ExamplesTest.fraudScorerReversesAnAuthorizationWhoseAppendArrivesLate`. **Cost:** one append for each reversal.
