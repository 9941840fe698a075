# The example refund service paid a cancelled refund

**Found by** an independent test of the clients. After a crash before the payout, `cancel_refund` and a second refund, it paid 5,000 on a charge of 2,500.

**Cause.** It paid every approval in the feed. `cancel_refund` lowers `refunded` and names no refund.

**Fix.** The ledger has the amounts of each charge's payouts, and an interrupted one counts as made. Before a payout the service reads the charge, and pays at most what
`refunded` leaves. An interrupted payout that `refunded` covers again is finished under its first key, which is right whether or not the provider had made it. One that it does
not cover is reported for a person.

**Test.** `ExamplesTest.refundServiceNeverPaysMoreThanTheChargeHasRefunded`. **Cost:** one read for each payout.
