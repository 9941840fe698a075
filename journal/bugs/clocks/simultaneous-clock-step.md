# A step of all clocks gave unlabelled zeros

## How it showed

The previous release documented it, and an independent test of replication reproduced it. All three clocks stepped 30 minutes ahead. A default read then
omitted a recent event, with `stale=false` and no label, and the windows had freed their events by the time of the repair.

## Cause

Cluster time trusted three clocks that agreed. One bad time source is enough for that. A shard could see that cluster time had jumped against its own monotonic clock,
but not whether that clock had stopped instead.

## Fix

Each shard measures how far its wall clock has stepped ahead of its monotonic clock (`WallClockStep`), and appends that to its clock replies. Cluster time is also computed
without the steps. If the two results differ by more than 2 s, the lower one holds and time is disputed. Log time then does not jump, so a correction loses nothing.

| A step is accepted when | Reason |
|---|---|
| A clock that has run without a step since before it agrees | This node was slow or suspended. A node that has restarted since is no witness, so one restart changes no answer |
| It leads to the cluster time that this node was following | This node alone was wrong |
| Both other zones agree and have no step | Two restarts are the operator's confirmation |
| The dispute has lasted 20 times the step, or an hour | The correction of three slow clocks looks the same, and must not need an operator |

A backward step is accepted at once, because the repair of fast clocks is one. Clocks that were all slow are so disputed when they are corrected, which labels the windows
that events without a time leave early, for as long as the dispute lasts.

Reading the same code showed two more missing labels. A cut-off replica forgot that its log time was ahead, because that check needed a current sample. A node whose two clocks
had both stopped never saw a sample expire, and answered as of the stopped time; a peer's clock request now discards a sample that it has outrun.

## Tests

`ClockScenariosTest`: `disputesAStepOfAllClocksAndLosesNothing`, `followsAStepOfAllClocksAfterTheDisputeOrTwoRestarts`,
`acceptsAtOnceTheCorrectionOfSlowClocksThatAnotherZoneConfirms`, `labelsTheStaleReadsOfACutOffReplicaWhoseLogTimeIsAhead` and `answersAsOfTheTrueTimeWhileBothClocksOfANodeAreStopped`.
`reportsAndRepairsALogTimeThatIsAhead` asserted the zeros after a step; it now changes the clocks while the nodes are down.

## Cost and limits

- When all clocks were slow, or all machines were suspended, and the clocks are corrected, guards, decisions and events without a time are refused for up to an hour.
- A clock reply has two more numbers. Release 0.2.0 ignores them, and counts as a clock without a step that confirms none.
- Clocks that are wrong from the nodes' start, or for longer than the dispute, still give answers without a label. Nothing in the cluster contradicts them.

## A check on real processes

Clusters on a machine that had been suspended for about 24 s refused appends without a time for 90 s or more. After a step of 24 s of all three wall clocks, the dispute ended by itself
after 481 s, which is the 20 times of the rule; events with a time were accepted meanwhile. After a SIGSTOP of all nodes for 24 s there was no dispute, and they served within 0.5 s.
