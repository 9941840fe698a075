# The authorization path

## Problem

Release 0.1.0 missed 20 ms at 400,000/s on a full window, and the target is 1,000,000/s for 10 µs. The stages have entries of their own: [apply](apply-path.md),
[windows](windows.md), [deltas](delta-streams.md), and the history's [segments](history-segments.md), [index](history-index.md) and [store](history-store.md).
This one has the owner's side, the event loop and the whole cluster.

## Roofline

An event needs about nine cache misses on each replica: two for each of its two keys, two at expiry, one for the recent records and two for the dictionary. Overlapped, they cost 30 to 50 ns
each, so about 0.4 µs. A shard streams more than its 1 MiB of L2 during one commit, so anything that it touches again after the commit misses too. Sockets and the log cost per
call: a context switch or a socket write takes 9 to 20 µs on this virtual machine. The prototype, which has no history, reads or refunds, costs 2.9 µs on three nodes.

## Budget per stage

Nanoseconds per authorization on one node, from one profile of 10 s each, on a young cluster beside other work. The rates differ, so the fixed costs are not comparable.

| Stage | Before, 700,000/s | After, 1,000,000/s | Prototype, 1,000,000/s |
|---|---:|---:|---:|
| Apply, with windows, refunds and answers | 2,170 | 1,190 | 640 |
| The owner's admission, latches, lookups in memory and log entry | 540 | 330 | 300 |
| Socket writes | 530 | 310 | 300, with reads |
| The rest of a shard: socket reads, parking, deltas, reads | 1,210 | 770 | 180 |
| Checkpoints, without compaction or merges | 740 | 800 | None |
| Lookups on disk | 270 | 130 | None |
| Log writer | 210 | 180 | 140 |

The new store writes less, but its checkpoints cost no less CPU than sorting did. It is the largest gap to the budget, with apply.

## The owner's side

| Change | Evidence | Kept |
|---|---|---|
| A latch is a keyed hash in a primitive table, and an entry keeps its latches and requests in arrays | Releasing a latch and beginning an answer read cold objects, for about 80 ns each per authorization. Not timed by itself | Yes |
| Latches are taken 32 at a time | The table's lookup fell from 78 to 28 ns per authorization, in two profiles at different rates and loads | Yes |
| Decisions share an event's latch | Refunds of one charge no longer take a commit each. Their rate was not measured | Yes |

## Ticks

One cluster at 1,000,000/s switched between settings every 10 s while its window filled, twice each.

| Shortest iteration; shortest interval of log writes | Shards' CPU µs | Log writer's | p50 ms |
|---|---|---|---|
| None; none (kept) | 7.07, 7.13 | 0.47, 0.50 | 6.1, 6.1 |
| The same, submitting the log before apply too | 7.43, 7.46 | 0.38, 0.45 | 6.8, 6.0 |
| 0.7 ms; 0.5 ms | 6.69, 6.41 | 0.43, 0.45 | 7.7, 7.3 |
| 1 ms; none | 6.31, 6.14 | 0.52, 0.44 | 8.1, 8.2 |
| 1 ms; 1 ms | 6.31, 5.84 | 0.34, 0.33 | 8.7, 8.3 |

Ticks of 1 ms save about 1 µs and cost 2 ms. The tail is the nearer limit, so none of these was kept.

## Whole cluster

From empty state at 1,000,000/s, with 25 s of warm-up and 25 s measured, alternately and with one generator. The first two pairs had 2 to 11% of steal time, and count neither way.

| Commit | p99.9 ms | CPU µs | Bytes written |
|---|---|---|---|
| `7839c6b` | 2,001; 2,001; 117 | 14.0, 13.7, 13.2 | 187, 189, 219 |
| `e75d1a7` | 2,001; 2,001; 14.2 | 12.6, 12.5, 11.3 | 140, 146, 146 |

The generator was late in all six. With only 10 s of warm-up and 15 s measured, `7839c6b` had a p99.9 of 417 (4% steal), 18.4 and 16.6 ms, for 14.3, 11.6 and 11.5 µs.
**So part of the old ceiling was the generator's**, and the gain in CPU time on a young cluster is small. Those three runs alternated with the
[full-window runs](../../docs/reference/performance.md#one-million-authorizations-per-second) of `681ee5f`, but have other parameters and give no ratio.

One full-window run of `f3b37c5` on another host measured 150 s, with the log submitted before apply too and a profiler on the generator for 6 s: p50 7.0 ms, p99.9 22.5 ms, 11.8 µs, and a late generator. All nodes then
restarted in 27.9 s. Once expiry deleted files, the probe's slowest fsync of a second went from mostly under 5 ms to 5 to 10 ms. Deletion now takes steps of 1 MiB at a rate that follows its backlog.
That change has no run of its own, and the probe's p99.9 was still 6 to 7 ms in the two better runs after it.

The same commit lowered a client's limit from 12,000 to 8,000 socket writes per second, because writes and context switches were about a third of its I/O thread's profile.
That has no run of its own either, and neither has the [I/O scheduler](background-io.md#one-scheduler).

## Open

- At 250,000/s, one partition was silent for 79 ms just as the window had filled. We suspect the first expiry, and did not trace it.
- Files are deleted, not recycled. Overwriting had a p99.9 of 2 ms instead of 5 in [a model](background-io.md#deleting-overwriting-and-growing-files).
- In the run of 160 ms, the fsync probe and the generator stalled too, without steal time. The cause is not known.
- The generator's six CPUs are about 75% busy at 1,000,000/s, so no valid run at 2,000,000/s is possible on this machine yet.
- The final audit of a run with 5 million outcomes takes minutes, and was reading the feed whenever we looked. The feed was not timed against 0.1.0.
- Raft's tail is bounded per replica, and fills the heap with 192 partitions.
- `ResourceMonitor` reads the size of every file of the state repeatedly, which grows with the history.
