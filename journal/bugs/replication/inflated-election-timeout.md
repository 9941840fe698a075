# A burst of epochs raised the election timeout to 25.6 s

- **Found** by a simulator sweep: seed 971063 with `--moves`, at commit `3074c386`. It was not run on real processes.
- **How it showed.** The owner was destroyed, and 10 s later one of the two other voters still followed it and refused the other's PreVote.
- **Cause.** The [backoff](elections-on-slow-machines.md) doubled for each epoch without a commit. That replica had seen seven epochs begin within 83 ms of its own running time.
- **Fix.** A failed epoch raises the timeout to at most four times its own duration.
- **Test.** Two cases of `ElectionBackoffTest` failed before the fix. `SlowGroupTest` passes unchanged. The seed passes with the fix, as do 12,500 new ones.
- **Cost.** None known.
