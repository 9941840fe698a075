# Cluster time, log time and the retention horizon

## Problem

In 0.1.0 every shard pushed its wall clock to its peers, stored each zone's sample as an offset from the local monotonic clock, and never
discarded one. Cluster time was the second-highest offset. Two faults followed, and both were reproduced on real processes:

- When one node's monotonic clock stepped a day, all three of its estimates stepped. It stamped an entry with that time.
- The sample of a fast node outlived the node, and made a majority with the next clock that stepped.

Log time never decreased, so from then on a burst of 50 read `count_5m=0` with `stale=false`, also after a restart, and status was healthy.

## Why the checkers missed it

Both checkers already compared `as_of` with true time. No run could violate that check: the only clock fault was a constant offset of one
node's wall clock. The simulated monotonic clock was perfect, and the fault suite set the offset in a configuration file, between restarts.
The faults had been drawn from the design's claim, "one wrong wall clock", and not from the clocks that the code reads. The check also excused every lag
once a clock had been slow.

A second fault of the same release had the same cause. A read of a secondary key ignored the token of another such read. Both workloads took tokens only
from appends, for which the outbox numbers imply the position. The simulator's checker returned before its position check for a merchant,
and the other checker compared a token only with the source offsets.

| Defect put back | First failing seed | Failing seeds |
|---|---|---|
| The token is not compared with the partition's own offset | 15 | 10 of 182 |
| Samples never expire, and are extrapolated on the monotonic clock | 25 | 11 of 132 |
| Staleness trusts the monotonic clock | 124 | 6 of 500 |

Seed numbers change with the workload. A random run has one node with wrong clocks, so `ClockScenariosTest` scripts the cases with two and three.

The fault suite, with seed 1 on real processes, failed at its first `clock-step` with the clock defect put back: log time ran ahead, and status did not recover.
The token defect was harder to reach. At 4,000 authorizations/s it passed twice, with pauses and with link cuts, probably because a partition's own deltas then
hold the read back anyway. With `--rate 50 --set merchant_read_ratio=60 --set max_staleness=2s --faults link-cut,follower-lag` it gave two violations, and the fixed build none.

## Cluster time

A shard requests its peers' clocks, and measures a sample's age from the **request**, because a reply can wait in a queue for any time. It
discards the sample after 1 s on either local clock, and extrapolates by at most 100 ms. These rules came from a separate model, in which
unbounded extrapolation, no expiry and age from arrival each failed. The implementation added these:

- **A cut-off replica holds its last time.** It must serve bounded-stale reads for longer than 1 s, and its own clock is no evidence.
- **A disagreement counts after 250 ms.** After a local step the two replies arrive one by one, and the first alone looks like a dispute.
- **Two clocks that jump away from a third are not followed.** The values alone cannot tell two fast clocks from one slow clock, but the
  previous cluster time can. Only a peer's continuity counts, since a suspended machine also looks continuous to itself. The
  node with the right clock therefore learns it from a flag in the replies. This rule can only lower the time.
- **Record reads need no cluster time.** The first version made them wait, and a test with 1.5 s of link delay showed the cost.
- **The label is `incomplete`.** `stale=true` on a default read would break the staleness bound, and a new flag would be ignored by the
  clients of 0.1.0. An append's answer has no label in a dispute; its `as_of` is at most 10 s before the event's time.

## Repairing a log time that is ahead

These options were compared on paper; only the last was built.

| Option | Verdict |
|---|---|
| Wait until the wrong time has come | A jump of a year disables the cluster. |
| Delay the freeing of window state after a jump | The repair would be lossless, but every outage looks like a jump, and would multiply the memory of a short window. |
| Empty all windows | A jump of a minute would cost a 90-day window. A later correction of an event from before would subtract from nothing. |
| Redefine every aggregate, and backfill | Exact, but it needs an operator, and moves the counts out of the compact store. It remains possible for single aggregates. |
| Set log time back, and hold each table at the first time whose window excludes what it may have freed | Chosen. It deletes nothing, so it needs no operator. |

Replicas free expired entries at different times. Holding a table's cutoff hides exactly the entries on which they can differ, so even incomplete values
are equal everywhere. A table remembers its latest event time, and the last gap of 10 minutes in its event times. Without the gap, one event
that the wrong clock had dated would keep a 5-minute window incomplete for the whole jump. The owner logs each table's completion time, because replicas
that start from different checkpoints of 0.1.0 would compute different ones.

The repair needs all three clocks. With two, a pair of slow clocks would set a right log time back, and date new events in the past.

Three other places assumed that log time rises. The sweeper would have stopped. The start of the last snapshot pass would have made newer window
segments look obsolete. And clients sort a page of outcomes by time, so a page now ends where the time drops.

A cluster of 0.1.0 whose log time was a day ahead was upgraded. Its cards counted new events at once, and were marked incomplete for 5 minutes. Its merchants counted
nothing, because the old checkpoint has no event times for secondary keys. Dropping `count_5m` and adding it with a backfill gave the exact count of 200 on both.

## The retention horizon

One replicated time decides which events are refused, absent and deleted. After a jump of an hour, a logged command pauses it for a day of log time.
Because it is a command, logs of 0.1.0 replay as before. An outage of an hour has the same effect, which costs a day of disk.

An event could be accepted at the edge and be expired at its own `as_of`, because an entry got its time after its commands were checked. It now gets
it with its first command. A shorter retention deleted nothing, because the store had computed its purge time with the old one. The first checkpoint after
the change now makes a purge due.

## Other clocks

| Use | Under a wrong clock |
|---|---|
| `staleness_ms` | It was understated when the monotonic clock lost time. A replica now compares its two clocks at every read. If both stop together, it still cannot tell. The first rule noticed only a wall clock that gained; 3 of 115,000 seeds failed because a fast wall clock was corrected while the node was paused, which hid the loss. Any step between the two now voids the proofs. |
| Elections, request deadlines, pacing, checkpoint intervals | Too early or too late, which costs time and no answer. The simulator covers those of the engine. |
| A backward step of the monotonic clock | The event loop's write pacing slept for the whole step, so the node did not stop on SIGTERM. With that fixed, 590 reads waited for their timeout. The node now refuses them, and asks for a restart. |
| Expiry of a transfer's files | It deletes only links and partial copies (read, not tested). |
| Window sweeps, segment deletion, purges | They use log time or the horizon. |
| Audit records, log lines, certificate validity | They use the local wall clock. |
