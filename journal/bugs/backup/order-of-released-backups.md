# `backup prune` deleted the newest backup of 0.1.0

An independent test of the operator's tools took two backups with 0.1.0, with accepted data loss between them. `backup list` showed the later one first, and `prune --keep 1` deleted it, with
200 events that only it had.

Backups of 0.1.0 have no sequence number, and were ordered by the sum of their log indexes. An index falls when a lagging replica becomes the truth. The epoch rises then, and never falls, so the
order is now by the sum of epochs first. Backups of later releases have a sequence number, and nothing else compares log indexes across backups.

`StoredBackupTest.ordersABackupAfterAcceptedDataLossLastAlthoughItsLogIsShorter` failed before the fix. There is no cost.
