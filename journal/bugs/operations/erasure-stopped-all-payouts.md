# One erasure stopped the payouts of all cards

**Found by** independent tests of the manual and of the clients, in release 0.4.0.

**Symptom.** After a card with a refund was erased, `RefundService` and the manual's consumer failed at every start with `outcomes_expired`. The error asked to reconcile a decision that nothing named, and `skip_erased` passed it unnamed too.

**Cause.** The feed reported only that a page passes an erased decision. A purge kept the idempotency key in the key of the outcome's record, where the feed cannot find it.

**Fix.** A page that passes such decisions lists their idempotency keys, from which their decision ids follow, and the error names the first ten. A purged value now has that key too. It has nothing that the erasure did not retain before.
Both consumers read with `skip_erased`, report each one, and store the cursor of a page that has only such entries. `RefundService` also survives an erasure between the page and its read of the charge.

Finding the key in the neighbouring row of a purged record would also have named the decisions that release 0.4.0 has purged, but the two rows need not share a block. Those are listed with their partition only.

**Tests.** `ErasureTest.namesAnErasedRefundByItsIdempotencyKeyAlsoAfterAPurge`, `ErasureApiTest.hidesTheKeyFromEveryRequestAlsoAfterARestart` and `ExamplesTest.refundServiceReportsAnErasedRefundOnceAndPaysTheOthers`.

**Cost.** A purged decision keeps its idempotency key twice more. Both additions are at the end of a value or an answer, where release 0.4.0 ignores them, so they need no feature level.
