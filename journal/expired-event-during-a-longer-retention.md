# An event that a read missed returns with a longer retention

This bug is open.

- **Found by** an independent review of the read path. It has not been shown on real processes.
- **Symptom.** An event reaches its retention while a longer one is being committed. A read in that interval does not find it, and later reads do. No decision or append sees it as expired.
- **Cause.** A read expires events at its `as_of`, which can exceed the time of the entry that changes the retention.
- **Test.** `ReadDuringSchemaChangeTest.keepsAnEventExpiredThatAReadMissedWhileALongerRetentionWasCommitted` is expected to fail.

No fix has been attempted. The candidates:

| Fix | Drawback |
|---|---|
| Reads expire events only by log time, or wait for it | On an idle partition, expired events are found, or their reads wait, for up to 5 s |
| The old retention applies for 6 s after the change | It deletes events that the new one should keep |
| Reads of events wait while the node knows a newer retention | A follower can learn of the version after the owner has logged it |
