# The follower exited if no node served at its start

**Found by** the fault suite.

**Symptom.** `backup --follow` failed with `no_quorum` after 10 s, although it outlasts the same outage once it runs.

**Cause.** The command connected once, before the follower's loop of retries.

**Fix.** It repeats the connection after every retryable error, and prints each.

**Test.** `BucketBackupTest.waitsForItsClusterAndIsTakenOverAndFencedAtTheLatencyOfARealBucket`.
