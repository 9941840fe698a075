# `fault-test --rounds` reported a gap of minutes

- **Found** in the output of a run on two CPUs.
- **How it showed.** The traffic ended after 116 s of a `--duration` of 600 s. The summary had a longest gap of 484 s, and 88/s acknowledged of 500/s. The verdict and the line of each fault were right.
- **Cause.** The report measured until the planned end.
- **Fix.** `LoadRun.stopTraffic` also ends the measurement.
- **Test.** `MetricsTest.countsNoGapAfterAnEarlyEndOfTheTraffic` in `testkit`. It uses the new method, and so was not run before the fix.
- **Cost.** None.
