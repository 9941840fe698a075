# Guarded appends that an outage has made too late (open)

**Found** by an independent test of restores.

**Symptom.** A guarded append that a restore has lost is refused with `invalid_input` when it is repeated with its time, if its decision reads a sliding window.

**Cause.** The entries that its window needs are freed after the [lateness bound](late-events-and-sliding-limits.md). Release 0.2.0 refused it only after a whole window, and until then could exceed the limit.

| Attempt | Result |
|---|---|
| Keep the entries for an hour, and drop the bound of one window. This was built and run | A charge that fits every window is declined. A guard reads everything after `time − window`, which now includes half an hour of later traffic. That decline would be stored under the `decision_id` of the lost approval, which is worse than a refusal. The memory of a 5-minute window would also be about ten times as large |
| Read only the windows that contain the event | A condition is any expression, so each of those windows must be evaluated. Minima and maxima drop an entry once a later one surpasses it, and so cannot answer for an earlier window |
| Compute the window from stored events | They are indexed by identity, not by key and time, so each event would scan its partition |

The refusal therefore stays. Such an event can be stored without its guard, and [`import` and the connector stop](../import/late-events-in-import-and-kafka.md) at it.

**Test.** `LateGuardedAppendTest.decidesAChargeThatIsRepeatedHalfAnHourAfterItWasLost`, as expected to fail.
