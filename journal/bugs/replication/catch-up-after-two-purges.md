# A replica that missed two purges lacked outcomes and key state

- **Found by** an independent test of replication and storage, on release 0.4.0.
- **Symptom.** A node was down while its peers purged twice, and caught up by records. About 400 of 1,790 lookups of acknowledged refunds through it were answered with 404.
  Once it owned the partitions, up to 98 retries were approved again. The status was `healthy`.
- **Cause.** A purge packs several blocks into one, and gave each of their items the sort key of the block that it read. The second purge moved the boundaries, so a block could begin with an item
  that was newer than its key said. The sender began there, after records that the receiver lacked. The receiver adopted the sender's digest, so no comparison noticed.
- **Fix.** `SegmentPurger` keeps the items of a block together. Below feature level 4 a catch-up copies files, and no sender offers records to a receiver of 0.4.0.
- **Tests.** `CatchUpCompletenessTest.hasAllKeyStateAfterTwoPurgesOfTheSender` and `offersNoRecordsToAReceiverThatCannotProveThem`.
- **Cost.** Until `upgrade finalize`, a replica that has missed the log copies its whole partition.
