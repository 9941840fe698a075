# A slow clock dated cuts back, and the pruning deleted the retained ones

## How it showed

An independent test of the operator's tools ran one node with a clock that was two hours slow, and stopped a node of another zone for 30 s. `restore --until` for a time before the outage restored a cut from 35 s after it.
The next base then deleted the base and the log from before the outage, 45 s after they were written, with `--retain 1h`.

## Cause

With two clocks that disagree, cluster time is the lower one, and only a lower bound. The follower dated its cuts by it. The search for a time assumes that the times of cuts rise, and both `--until` and the pruning use it.

## Fix

`CutClock` overrides cluster time if two local sources contradict it: the wall clock, and the monotonic time since the previous cut. The lower bound is kept beside it, so `lost_since` never depends on the override.
A rule that a cut's time never falls was rejected. After two fast clocks were corrected it would have frozen the time for hours, and every cut of a dispute would have had the same time.

A cut of 0.4.0 has the follower's wall clock beside its time, so the search takes that if it is more than 2 s later. `--until` does the same for backups. The pruning also takes the earlier of the base's time and the local clock.

## Test

`BackdatedCutTest` and `CutClockTest`.

## Cost

In an archive of 0.4.0 or a backup whose machine had a fast clock, `--until` takes an earlier state than it could. A follower whose first cut ever falls into a dispute dates its cuts back until that ends.
