# Cancelling `decideAsync` withdrew the decision

**Found by** an independent test of the clients: 0 of 100 cancelled decisions ran, against the manual, and their idempotency keys stayed bound.

**Cause.** Without an observer, `CallExecutor` returned the `thenCompose` stage that sends `DECIDE`. A stage that is already complete never runs its function. `orTimeout` did the
same, and so did any call that began before the cluster was known.

**Fix.** Only a `Request` is returned itself. Every other future is wrapped.

**Test.** `MultiRequestCallTest.sendsTheDecisionOfACancelledFuture`. **Cost:** one more future for such calls.
