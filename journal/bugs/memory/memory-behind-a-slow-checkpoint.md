# A follower's memory grew without bound behind a slow checkpoint

- **Found by** following a report of a recovering node with 3.6 GiB of native memory and a `memory_budget` of 2 GiB. That case itself did not repeat: a catch-up of 2.5 GB peaked at 248 MiB.
- **Symptom.** On real nodes with a budget of 768 MiB, a follower whose checkpoint hung had 2,098 MiB after 135,000 events of 12 KB.
- **Cause.** A follower stopped applying at 256 MiB of unwritten change only if its checkpoint had failed, and not if it was slow.
- **Fix.** It also stops while its node is short of memory or disk. The same run ends at 768 MiB, and the follower catches up once the checkpoint continues.
- **Test.** `SlowCheckpointTest.stopsApplyingOnAFollowerThatIsOverItsBudgetWhileItsCheckpointsAreBehind`.
- **Cost.** Such a follower lags, so its zone reads from another.
- **Elsewhere.** An owner already refuses writes at that size. A node over its budget still applies up to that size in each partition.
