# An export lost its order after a repair of the clocks

**Found by** an independent test of the clients, and by a design review, in release 0.4.0.

**Symptom.** The rows after the repair came partition by partition. Replay refused the file, and with the `--max-lateness` that it advised, it evaluated those rows at the future time, with empty windows.

**Cause.** The merge held each partition behind its row from the future.

**Fix.** A row is merged at the lowest log time of its partition's remaining rows. A streaming merge cannot know that, and a first pass would double the cost of every export. So the merge runs as before until time goes back, then reads on to collect all such rows, and starts anew.
Replay gives the rows behind an earlier log time [the features of their own](../../design/replay-of-history.md). If earlier events have got their times from the wrong clocks, no order is right, and it stops.

**Tests.** `ExporterTest.ordersTheRowsAfterARepairOfTheClocksByLogTime`, `ReplayHistoryTest.followsARepairOfTheClocksIfTheEventsHaveRightTimes` and `refusesEventsThatHaveGotTheirTimesFromWrongClocks`.

**Cost.** An export over a repair, or over late events of release 0.1.0, reads the stream twice.
