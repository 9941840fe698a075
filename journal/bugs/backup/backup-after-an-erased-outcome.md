# One erased card stopped every backup

An independent test of backups erased a card that had a decision with the idempotency key `any`. Every later backup failed with `erased`.

The command reads the cut's time with a current read of each partition, and used the lookup of that outcome as the read. An outcome with that key which waited for the archive would likewise have blocked the base that it waited for.

The lookup now names a stream that cannot exist, so no stored outcome matches it. That needs no change of the nodes, and so works during an upgrade.

`BackupScheduleTest.continuesAfterTheErasureOfAnOutcomeWithTheKeyThatTheCommandLooksUp` shows it. There is no cost.
