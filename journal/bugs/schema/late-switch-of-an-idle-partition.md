# An idle partition delayed the switch to a pending version

- **Found by** `simulator/run --moves --schema-changes 1324` at `59221ff7`, which failed `LIVENESS`.
- **Symptom.** All backfills had ended 0.3 s after the faults, but the switch was committed only after 9.6 s. One of four partitions had not applied it at the timeout of 10 s.
- **Cause.** A version with a hard limit on a sliding window waits for 5 s of log time. On an idle partition only the digest command advanced that time, every 5 s, so the wait could double.
- **Wrong guesses.** The rewritten backfill, and a lost wake-up since shards poll only the replicas that have work.
- **Fix.** While a version is pending, the owner logs an empty command every second, unless its log time is current.
- **Test.** `PendingVersionTest.advancesTheLogTimeOfAnIdlePartitionEverySecondUntilTheSwitch` fails without the fix.
- **Cost.** At most one small entry per partition and second while a version is pending.
