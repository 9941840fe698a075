# The refund example left an approval unpaid after a restore

**Found** by an independent test of clients and examples.

**Symptom.** A refund of 1,000 was paid, and then lost in a restore. A second refund of the charge was approved, and the first was repeated. `refunded` was 2,000, but the service never paid more than 1,000.

**Cause.** The payouts of a charge may not exceed `refunded`, so the lost refund's payout displaced the second. At that moment this is right, since a cancellation looks the same.
But the service forgot the second approval, and skipped the repeated one as paid.

**Fix.** The ledger keeps each approved amount that it could not pay. Every later approval of the charge, replays included, pays from them as far as `refunded` allows.

**Test.** `ExamplesTest.refundServicePaysAnApprovalThatALostRefundHadDisplaced`; its three cases failed before.

**Cost.** Two directory reads for a replayed approval. The rest of a partial payout has a key that is derived from the decision id.

**Not a bug.** An independent test of this fix gave a new charge the id of an expired one, and its refund was not paid. The provider knows a charge only by that id, and would have refunded the old charge twice.
The service now reports each amount that waits, and its page states that ids must be unique.
