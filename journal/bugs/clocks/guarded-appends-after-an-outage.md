# Guarded appends that an outage has made too late

**Found** by an independent test of restores.

**Symptom.** A guarded append that a restore has lost is refused with `invalid_input` when it is repeated with its time, if its decision reads a sliding window.

**Cause.** The entries that its window needs are freed after the [lateness bound](late-events-and-sliding-limits.md). Release 0.2.0 refused it only after a whole window, and until then could exceed the limit.

| Attempt | Result |
|---|---|
| Keep the entries for an hour, and drop the bound of one window. This was built and run | A charge that fits every window is declined. A guard reads everything after `time − window`, which now includes half an hour of later traffic. That decline would be stored under the `decision_id` of the lost approval, which is worse than a refusal. The memory of a 5-minute window would also be about ten times as large |
| Read only the windows that contain the event | A condition is any expression, so each of those windows must be evaluated. Minima and maxima drop an entry once a later one surpasses it, and so cannot answer for an earlier window |
| Compute the window from stored events | They are indexed by identity, not by key and time, so each event would scan its partition |

The refusal therefore stays. In release 0.3.0 such an event could be stored only without its guard, and [`import` and the connector stop](../import/late-events-in-import-and-kafka.md) at it.

**Test.** `LateGuardedAppendTest.decidesAChargeThatIsRepeatedHalfAnHourAfterItWasLost` was expected to fail until 0.4.0.

## Recorded outcomes

Storing the event without its guard did harm. The stream had to lose its `required_decision`, so live appends could bypass the limit. A declined event lacked its `on_decline` values and counted as approved, and a later guarded retry conflicted.
The lost outcome does not have to be computed again, because the caller has received it. `APPEND_WITH_OUTCOME` therefore takes the outcome from an administrator, skips the conditions, and evaluates only `update` or `on_decline`.

| Choice | Options | Why |
|---|---|---|
| Request | A flag of `APPEND`, or a type | A node of 0.3.0 would refuse a flag cleanly, but authorization would have to read the flags of every append. A type costs other appends nothing. An old node closes the connection on it, so the client first reads the feature level, once |
| Mutable values | Sent by the caller, or evaluated | Callers record an outcome and a reason, and rarely the values. An `update` of the key's state must add to the current state, not replace it |
| `decision_id` | Sent, or derived | It already follows from the stream, the key, the id and the time |
| Unknown reason | Stored, or refused | A misspelled `approved` in a file would be stored as a decline, so it is refused |
| Stored event with another outcome | Duplicate, or conflict | A duplicate would hide that the records disagree |
| Failing `update` of an approval | Decline, or refusal | A decline would be stored under the id of a paid approval |

The stored records are those of any guarded append, so only the log has a new command. `RecordedOutcomeTest` repeats the scenario of the former test: the plain repetition is still refused, and the recorded one gets the lost id.

**Cost.** None for other appends. Each such append writes an audit record. An `update` that overwrites the key's state does so in the order of arrival, not of event time.

## A recorded outcome got another decision id

An independent test restored a cluster, and repeated an approval with the time from the administrator's records. The original request had no `time`, so the outcome got
another `decision_id`, which a feed consumer would pay again. A sentence in the manual was the first remedy, and prevents nothing.

The request now carries the original id, and the owner refuses it if the event would get another. The id is required, with an explicit `none` for an event that was never decided,
so that omitting it is an error. `RecordedOutcomeTest.refusesATimeThatWouldChangeTheDecisionId` fails without the comparison. The cost is 17 bytes and one SHA-256 per such request.
An event whose original request had no time is still stored with the time of the repetition.
