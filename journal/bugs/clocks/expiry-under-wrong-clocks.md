# Wrong clocks expired events for good

## How it showed

An independent test of replication found two cases on real processes, and the journal of the previous release admitted two more.

| Fault | Result |
|---|---|
| All clocks 100 days ahead, back by 10 s, then corrected; retention 90 days | 30 of 30 recent events were gone, and every new event was refused |
| A cluster created with two clocks 2 days fast, then corrected; retention 1 day | Every event was refused, with status healthy |
| A jump of less than an hour | Events expired early by its size |
| A jump that lasted for more than a day | Everything that it covered expired |

## Cause

The retention horizon followed log time, which only wall clocks determine. Its one guard was a pause of a day after a jump of an hour. That pause was measured in the
same wrong time, a backward step ended it, and the first entry of a partition had none. The horizon never went back, even if nothing had expired.

## Fix

The horizon is log time minus a replicated **lag**. Every replica measures how far elapsed time supports the horizon (`HorizonLag`), and the owner logs a larger lag
before it stamps an entry that would pass that. In normal service the lag is 0 and nothing is logged, so expiry stays exact to the millisecond.

- **Elapsed time is the local monotonic clock.** A loss of that clock is made up only if both other zones report that their clocks ran without a step (`ElapsedTime`).
- **A gap of 6 s is accepted.** Reads expire events that far beyond the last entry, and a restart must not bring those back.
- **An outage looks like a jump,** so it adds lag too. The lag may end once every earlier event has been stored for a whole retention, and only as far as an event's own
  time reaches. If the applications' clocks are right, a wrong jump is therefore never followed. If they share the error, their events carry it and do not expire early.
- **The repair lowers the horizon.** A stream keeps its expired time only if it may have deleted an event.
- **A new partition has no earlier time to compare with.** It deletes nothing in its first retention, or its first day, so a repair in that time restores everything.

The same mistake was in two other places. A retention that was added while the clocks were ahead got no pause; partitions without a retention now keep a lag too, and
log an entry after 10 idle minutes so that a restart adds little. The replay of first answers ended by log time, and now ends by the horizon.
After a repair, a segment of first answers can still be dropped before `as_of` plus 24 hours, but not before 24 real hours. Window state is freed by log time; it can be
rebuilt, and is marked as incomplete until then.

## Tests

`ExpiryUnderWrongClocksTest` restarts real nodes with each fault. `HorizonLagTest` and `HorizonLagCommandTest` cover days of simulated time.
The scripts that showed the first three cases on real processes now pass. `UndetectableClockFaultsTest` shows the last limit below.

## Cost and limits

- After an outage of all nodes or a restore, expiry is late by that gap for up to one retention. It used to be late by a day after a gap of an hour, and else not at all.
- The command `HORIZON_LAG` and three checkpoint fields need feature level 2. Before finalization the old rules apply, behind the [dispute of a step](simultaneous-clock-step.md).
- A cluster that is created with fast clocks, and keeps them beyond the deferral, cannot be told from one that is sent old events. Its events expire early.
- If events with a wrong, future time have been deleted, the stream refuses all earlier times. Expiry is one time per stream, in the store too, and a retry of a deleted
  event must not count again. Status reports this state.
