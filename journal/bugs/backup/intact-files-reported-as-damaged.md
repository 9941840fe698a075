# `backup verify` reported intact files as damaged

## How it showed

Two independent tests got `status: damaged` for an intact target: once after a bucket's 503 `SlowDown`, and once while the follower pruned. The manual says to delete a file that the command names, and backups share files.

## Cause

`BackupVerifier` counted every `IOException` as damage, and the command listed the backups only once.
The same mistake was in `EncryptedStore`, which reported a read error of a directory, and a key given for an unencrypted target, as damage. `backup prune` did not count such a backup, and so went on to older ones.

## Fix

One function, `BackupVerifier.describeDamage`, decides: damage is a wrong size, a wrong checksum or an absent file. Anything else, including a device's error and the format of a later release, ends the command without a verdict, and before a prune deletes anything.

A prune deletes a catalog before its files and its part of the log. A missing file therefore counts only if its catalog still exists afterwards. If the latest cut's own base is pruned meanwhile, the command continues with the new latest cut, and reads no file twice.

## Test

`VerificationTest.givesNoVerdictAndPrunesNothingAfterAnErrorThatIsNoDamage`, `omitsWhatTheFollowerPrunesMeanwhile`, and `EncryptedStoreTest.reportsNoDamageAfterAReadErrorOrForAnObjectWithoutEncryption`.

## Cost

One error ends a verification that would have named other damaged files.
