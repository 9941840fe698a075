# An archive without its base verified as intact, and acknowledged refunds

## How it showed

An independent test of backups deleted the damaged catalog of the current base, as the manual said. `backup verify` printed `intact`, status was healthy, and archived refunds were acknowledged. `restore` failed with "holds no cut yet".

## Cause

The verification ignored every cut whose base it did not find, because that is how a pruned cut looks. The follower never read its base again after it had written it.

## Fix

`TargetVerification` first reads what a restore of the latest cut reads: the base, and the log from there, with the restore's own check of continuity. An archive without a cut gets an error and no verdict.
An earlier cut whose base is gone gives a warning. It cannot be told from an interrupted prune, and the latest cut does not need it.

The follower checks the catalog and the names and sizes of all files at its start, and then every second the catalog, eight partitions and the names of 1,000 objects of the log since the base (`BaseCheck`). After a loss it writes no cut until a new base is complete, so archived decisions wait, and status reports the lag.

A second independent test then deleted an object in the middle of the log, which the follower did not notice, and the newest objects, which verified as `intact`. The check of the names and the [watermark](../../design/erasures-in-a-restore.md#a-damaged-end-of-the-log) cover those.
No step may delete an object of the log, so an operator had no way to get a new base for a damaged one. A follower now reads the objects since the base once after its start.

## Test

`VerificationTest.reportsTheMissingBaseOfTheLatestCutWhichTheNextFollowerReplacesBeforeARefund` and `replacesABaseThatLosesAFileWhileTheFollowerRuns`.

## Cost

Ten more requests per second to a bucket. A verification reads the log since the last base twice. A changed byte inside a file of the base is still found only by `backup verify`.
