# Late events and sliding limits

An independent test of rules and limits had 10,000 approved within 3 s of event time, under a limit of 1,000 per 20 s. The charges arrived 19.8 s late.

**Cause.** A guard read its aggregates at log time. The events that had left the window since the guarded event's time were not counted, and were already freed.

**Fix.** A guard reads a sliding window at the event's time: everything after `time − window`, which includes every window that contains the event. That is
conservative, since it can span more than one window. A future-dated event is read at log time, which covers more.

The primary key of a stream with such a guard keeps expired entries for a sixteenth of the window, at least 1 minute and at most 1 hour (`Lateness`).
A later event is refused, unless the partition has no event that could have been freed.

| State | How it keeps them | Rejected alternative |
|---|---|---|
| A table of its own | Frees at an earlier cutoff | |
| Exact counts and sums | The log edge moves entries into per-key trees (`ExpiredTotals`) | Moving the read edge back costs a step per event of the whole partition. A second full table doubles the memory, and starts empty when a guard is added |
| Checkpoints | Keep inputs and events for that much longer | |

Replicas must agree on what they still have. `ACTIVATE_RULES` starts the first entry of the second feature level. It takes no offset, so positions do not change.
`EvaluationRules` records since when each stream keeps its entries. An event from before that time is checked at that time:
the limit holds for every window that ends after it began to apply.

An event is refused if the aggregate is incomplete at its time. The first fix checked it at the completion time instead, and an independent test then exceeded a limit just after its window was redefined.
So that ordinary delays still pass, a backfill covers the lateness, and a switch without one waits 5 s longer.

Calendar and lifetime windows were already checked at the event's period. Decisions on an event or a key have no time of their own.

**Tests.** `LateGuardedAppendTest` compares sums, counts, distinct counts and maxima with a model, with filters and resolutions, in any order of arrival and through restarts. It
also shows the approval of 0.2.0 before the activation.

**Cost.** For such a stream: up to a sixteenth more entries, or twice as many for windows up to a minute; a tree insertion per expiring count or sum; a second lookup for a guard with a past
time. This was not measured. A guarded event that is later than the bound is refused, where 0.2.0 decided it. A new command and a checkpoint section need the second feature level.
