# The metric of refused writes was 0 during a clock fault

- **Found by** an independent test of monitoring.
- **Symptom.** With one zone down and a slow clock in another, every append got 503, but `VelocityPartitionRefusesWrites` could not fire.
- **Cause.** The metric matched the prefix that status gives to an overload.
- **Fix.** It is also 1 for an owner whose time is disputed, whose log time is ahead, or that refuses current events as expired.
- **Test.** `ClockScenariosTest.labelsReadsAndRefusesUntimedEventsWhileTheOnlyTwoClocksDisagree` failed before.
- **Cost.** The critical alert also fires in a dispute that refuses only decisions and guarded or untimed appends.
- **Elsewhere.** Decisions that wait for `restore accept` are a problem in status, and leave appends running. With two clocks, status cannot know which is wrong.
