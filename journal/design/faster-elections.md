# Shorter elections, and a timeout that repeated faults do not raise

## Problem

At 250,000/s a pause cost a gap of 37 to 43 ms and 4,100 to 5,200 late authorizations. The timeout of 25 ms must stay, because pauses of 20 ms are to elect nobody. Each further millisecond makes 83 authorizations late
on the failed owner's partitions, and 55 in its zone on the others. [The earlier timeline](failure-detection.md#the-timeline) has 10.4 ms from the suspicion to the answers of the held writes, and real nodes took 7 to 11 ms for its first 4.5.

## Changes

| Change | What it removes | Why it is safe |
|---|---|---|
| The candidate asks for votes while it syncs its own | One sync | It wins only once its vote is durable, and a vote counts only for the start of the process that asked |
| A vote names the voter's last entry if that is of the preceding epoch, and the winner commits up to there | One commit before the first proposal | Two replicas hold those entries, and no epoch lies between. So every later winner has them |
| A tick of 0.1 ms for 10 ms around a change of owner | About eight waits of half a tick | |
| The client sends new requests past a replica that has 16 unanswered and is silent for 6 ms | The wait of that zone's requests for the suspicion | They were never sent, so nothing is duplicated |

The simulator has no tick, and models the client, so it shows the first two. Each cell is the median and the worst of 100 seeds, in ms, with 1 ms between zones and four writes per millisecond.

| Design | Gap after an exit | Gap after a pause | From the pause to the first answer of a later write |
|---|---|---|---|
| Before | 8.2; 17.0 | 30.1; 39.2 | 33.9; 44.3 |
| The early request alone | 7.2; 14.0 | 29.8; 36.8 | 33.4; 44.2 |
| The shared index alone | 6.2; 14.2 | 27.2; 35.4 | 32.9; 43.0 |
| Both | 5.8; 11.3 | 26.8; 34.1 | 32.4; 43.1 |

The last column gains less than the commit that was saved, because the voter's held writes still need a round trip to learn of the winner and reach it. The timeout is now nine tenths of the gap.

Hedging the writes that are already under way would save the remaining 6 ms of that zone's requests. It was rejected on paper: on a healthy cluster, about one call in 200 would then see its own event as a duplicate.

**A wrong guess.** At first the winner committed any shared entries of the preceding epoch. On links of 120 ms, replicas then applied their logs under an owner that was deposed a moment later, which `SlowGroupTest` caught.
The rule now needs an epoch that has committed before, which leaves starts and failed epochs as they were.

## The timeout

Two rules could turn the detector off during a series of faults. Both were found by reading. `PeerHeartbeatsTest` covers the new rules.

| Rule | Effect | Now |
|---|---|---|
| The first late reply of every fault was a sample | Three cuts of 1 s within 16 s raised the timeout to over 5 s | A suspicion of 400 ms or more leaves no sample |
| Eight stalls, however far apart, quadrupled the longest | After eight pauses of 30 to 200 ms in several minutes, a pause of 10 s had a gap of 200 ms | That needs eight within 80 s. Eight within 10 minutes raise it to 45 ms |

The second change costs elections on a machine that stalls for over 45 ms every half minute. Each of them ends a stall that would have been longer.
The test that required none for stalls of up to 200 ms at that rate now covers those of up to 43 ms, and a new one those of up to 200 ms every few seconds.

## A link that is slower by less than the timeout

Such a link made every write of its node's partitions late, and moved nothing. In the simulator, what the owner receives was delayed for 2 s, while its followers took 2,000 writes. The cells are the late ones, as the median and the worst of 15 seeds.

| Design | 10 ms | 20 ms | 100 ms | Changes of owner in 10 minutes of 1% pauses |
|---|---|---|---|---:|
| The timeout alone | 127; 157 | 2,000; 2,001 | 30; 41 | 0 |
| `failure_timeout: 8ms` | 15; 20 | 16; 24 | 16; 21 | 123 |
| **A suspicion also when all replies over 50 ms are 12 ms late** | 127; 157 | 80; 89 | 30; 41 | 0 |

With 20 ms, the first slow reply arrives after 22 ms, the suspicion follows 50 ms later, and the election takes 7 ms. No design has no late request, because a write that has entered the slow link is late before its delay can be observed.
A link that stays slow counts as normal after about 8 s, as one beyond the timeout does, and its node then gets its partitions back. `FeatureSetTest` relied on an owner behind such a link, and now waits for that.

## Needless elections

`ElectionRateBenchmark` keeps the heartbeats at their busy rate, which the earlier test of a minute did not. The counts are changes of owner of three partitions, returns included. Its shards take no time for a backlog.

| Pauses of each node | Simulated time | Changes of owner |
|---|---|---:|
| 1 to 20 ms, 1% of the time | 90 runs of 2 minutes | 0 |
| Log-normal up to 380 ms, 0.5% | 6 runs of 3 minutes | 198; 201 without `StallHistory` |
| The same, 5% | 6 runs of 2 minutes | 84; 89 without it |
| The same, 20% | 6 runs of 2 minutes | 64 |

A real shard at peak answers a heartbeat an estimated 3 ms after its pause has ended, once it has read its backlog. The last 16 seconds sometimes hold no three long pauses, and the margin is then too short for that.
Delays of 10 to 40 ms in a fifth of the last half minute therefore add 5 ms to it. With pauses of up to 25 ms, one peer in `PeerHeartbeatsTest` had 16 suspicions in an hour without that rule, and has at most 3 with it.
The rule needs about 20 s of pauses first: 30 simulated runs of 2 minutes with pauses of up to 24 ms had 4 changes of owner, both with it and without it.

More noise causes fewer elections, because it raises the timeout, so they do not sustain themselves. With little noise each stall above the timeout has its own.

## Checks

- `SuspicionScheduleTest` has 2,106 further schedules of real replicas. In each millisecond of an election that commits shared entries, one follower crashes, loses its power or loses its disk. The former owner then returns without those entries. They fail if the winner commits its whole log.
- The model of [clean reboots](clean-reboot.md) got both rules: a vote request of a campaign that is lost before its sync, and a commit by a vote. Seven configurations with 14 million states passed, and its twelve known defects are still found.
  Without the condition on the epoch it loses an acknowledged entry. A new configuration with three epochs and a delayed message first failed also without the new rules. The invariant had blamed a deposed owner
  for an entry that was committed only in a later epoch, and now counts an entry from the epoch of its commit.
