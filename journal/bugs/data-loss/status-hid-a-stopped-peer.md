# Status said that no peer had a log, although a stopped peer had it

- **Found** by an independent test of the fixes for damaged checkpoints.
- **How it showed.** Node 1's manifest was unreadable, node 3 lagged, and node 2 was intact but stopped. Status said "no peer has all of the log" and offered `accept-data-loss`, which lost 20 of 20 acknowledged events. Starting node 2 lost none.
- **Cause.** The message considered only the peers that had answered.
- **Fix.** It names the peers that have not answered or no longer answer, and offers the command only if they are permanently lost.
- **Test.** `StorageFailureTest.keepsTheLogsOfTwoUnreadableManifestsBesideALaggingReplica` now also stops the third node, and failed before the fix.
- **Elsewhere.** The other messages of `Verification` that offer the command follow its check for silent voters.
- **Cost.** None.
