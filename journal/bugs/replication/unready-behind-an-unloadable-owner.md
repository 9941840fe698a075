# An empty node stayed unready behind an owner without state

- **Found** by an independent test of the fixes for damaged checkpoints.
- **How it showed.** One of three partitions was unloadable on nodes 1 and 2, and node 3 started empty. Its `/readyz` stayed 503, while it acknowledged 69 of 100 appends.
- **Cause.** Its replica retried a copy of the owner's damaged checkpoint, and counted as catching up.
- **Fix.** An owner without state sets `Append.STATE_MISSING`. A follower that needs that owner's checkpoint does not count as catching up. It still refuses reads.
- **Test.** `UnloadableCheckpointTest.doesNotCountAsCatchingUpWhileItNeedsAnUnloadableCheckpoint` failed before the fix.
- **Elsewhere.** A follower that can catch up from the log still counts as catching up.
- **Cost.** One flag bit of a message, sent from feature level 2.
