# `restore` printed a `lost_since` after lost refunds

An independent test of the operator's tools backed a restored cluster up before `restore accept`, and restored that backup. The command printed the second backup's cut, 43 s after a lost refund,
so a reconciliation from that time missed it.

The partitions keep the earlier start, but the command printed the catalog's cut. It now prints the earliest start of the partitions that it has restored. `status` and `restore accept` already read it from them.

`BackupRestoreTest.keepsTheLostIntervalOfARestoreThatWasNeverAccepted` uses the new method, and so was not run before the fix. There is no cost.
