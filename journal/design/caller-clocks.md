# The caller's clock as a witness of cluster time

**Problem.** With all three nodes 10 minutes fast from their start, five current charges gave a `count_5m` of 0 without a label, and status was healthy. With all three slow, current events got the final
`invalid_input`, which the Kafka connector turns into a dead letter. A backup was misdated, and a suspended replica understated `staleness_ms`. No node can see any of this: shift all clocks of a correct
run, and every input is the same. The caller's clock is the only other one in the system.

## Options

| Option | Result |
|---|---|
| Infer it from the times of events | Rejected. A late event and a fast cluster look the same. |
| The client compares each answer's `as_of` with its clock | Needs no protocol change, but a guarded append has been decided by then, and status learns nothing. |
| The node compares the caller's time with its own on arrival | A request that waited 6 s in a socket looks like a clock that is 6 s behind. |
| The node compares it with cluster time at the stated send instant | That instant is only a lower bound, so a client that was paused while it took its sample looks ahead. |
| Chosen: each direction uses the bound that a delay cannot move | A caller is ahead only if its time exceeds cluster time at arrival, and behind only if it is below cluster time at the earliest send instant. |

The node refuses decisions, because that must precede the log. The client labels answers, from the difference in the node's `CLOCK` frames: that also covers requests that a node hashes and routes through its own
client. The HTTP gateway calls the same labelling. The nodes' own clients send no time, or one wrong node would change answers.

An HTTP request has no send instant, so it may be as old as its timeout. Nobody waits for an older one.

**A wrong guess.** The first version extrapolated the last known cluster time by the node's monotonic clock. One node whose monotonic clock steps or runs 100 times too fast, as in the fault suite, would then
have accused every caller. A caller is now behind only the last known time itself, and ahead only of that time plus the larger advance of the node's two clocks.

All decisions are refused, not only guarded appends, because one on a key or an event can read a window too. That is also what a dispute between the zones does.

## Tests

`CallerClockTest` failed in three of five methods before the node compared the times, and `CutTimeTest` took the misdated backup. `CallerClocksTest` has the delays, pauses and suspensions.
`UndetectableClockFaultsTest` now states what holds for a caller that sends no time.

On real processes, one run of the fault suite's four clock faults at 2,000/s had no error, so one wrong node accused no caller. With all nodes 10 minutes slow, `import` waited and rejected no row.

## Cost

A `CLOCK` frame is 8 bytes longer, and now precedes reads too: at most one per millisecond and connection, with one reading of the wall clock on each side. A request pays one comparison on the node and one in the client.
This was not measured. A caller whose own clock is wrong gets labels and errors, and makes status unhealthy, although the cluster is right.

## What remains

Clocks that are wrong alike on two zones and the caller, or a caller that sends no time, cannot be detected. After nodes and applications were ahead together for longer than a retention, a stream refuses
current times until the wrong time has come. Accepting them could count an expired event twice, so that is a limit.
