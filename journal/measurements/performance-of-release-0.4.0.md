# The performance runs of release 0.4.0

These are all runs before the release, the disturbed and failed ones included. [Performance](../../docs/reference/performance.md) has the method and compares the results with the targets.
Each group ran on a fresh virtual machine of 32 vCPUs. Unless stated, the command is `benchmarks/run --poll-idle-cpus --rate 250000 --cpus-per-node 7`, and the nodes start empty.
**No run that reached its verdict had a violation.** "Fsync" is the p99.9 of the independent probe, and "delay" that of the generator's send delay, both in ms. A delay above 1 ms makes a run invalid, and one with over 1% steal counts neither way.
Commits marked † were on a branch, and landed under another hash or not at all. `bd8ae188` landed as `a6f72d9c`.

## The release candidate (`70565075`)

One machine made these runs, in this order. The window was full. The run at 1,000,000/s had a copy of the schema with windows of 90 s, and `--set window=90s --retention 90s --warmup 100s --data-directory /dev/shm/d`.

| Run | p50; p99.9; longest ms | Late | CPU µs | Bytes | Resident MiB | Steal; fsync; delay |
|---|---|---:|---:|---:|---:|---|
| Scorer, 300,000 cards, tmpfs, 20 s at 160,000/s | 14.5; 328; 381 errors | 1,255,298 | 103.5 | | | 0.15%; 0.2; **late** |
| At 180,000/s | 9.0; 98; 256 | 382,626 | 85.1 | | | 0.56%; 4.1; **late** |
| At 250,000/s | 21.7; 319; 578 | 2,845,721 | 66.1 | | | 0.06%; 0.1; **2.63** |
| 250,000/s, 10 minutes, retention 6 minutes. **Held** | 5.13; 9.90; 115 | 27,955 | 24.4 | 158 | 11,910 | 0.04%; 3.1; 0.22 |
| 1,000,000/s, 10 minutes, tmpfs. **Held** | 5.75; 13.2; 58 | 102,184 | 11.2 | | 12,145 | 0.03%; 0.1; 0.60 |
| `fraud-rules.yaml`, 20 s. **Held** | 5.24; 8.00; 13 | 0 | 30.9 | 321 | 15,388 | 0.00%; 1.9; 0.21 |

Eight of the 600 seconds at 250,000/s had a p99.9 above 20 ms, and twelve at 1,000,000/s. The longest request, of 115 ms, was not beside a slow fsync, and was not traced. The generator took 2.19 and 3.37 CPUs.
The scorer's run is invalid. It was the machine's first, and its virtual CPUs waited 237 s for the host, against 2 to 17 s in the other three.
A repetition at 160,000/s, again a machine's first run, was invalid too (delay 1.04, steal 0.54%, a wait of 20 s): p50 7.7 ms, p99.9 29.8 ms, 17,131 late and 86.6 µs, without an error. Its last 11 seconds each had a p99.9 of 11 to 13 ms.
To exclude a regression, the build that had held and the final code then alternated at 160,000/s, with a warm-up of 20 s. No request failed, and no run had a violation.

| Nodes | p50; p99.9 ms | Late | CPU µs | Steal; delay | Result |
|---|---|---:|---:|---|---|
| `88493266` † | 10.5; 77.5 | 476,132 | 106.2 | **1.23%**; **4.77** | Invalid |
| `47797114` | 7.3; 15.3 | 256 | 79.7 | 0.23%; 0.98 | Held |
| `88493266` † | 7.7; 29.3 | 11,462 | 81.3 | 0.75%; **1.45** | Invalid |
| `47797114` | 7.5; 13.7 | 526 | 78.3 | 0.23%; 0.98 | Held |

So the misses follow the host, not the commit, and this rate has little margin.

`benchmarks/replay --events 12000000 --cpus 0-7` replayed 272,000 events/s from CSV at 25.1 µs and 4,363 MiB, and 278,000/s from Parquet at 24.2 µs and 6,372 MiB.

### A pause and a kill, alternately with 0.3.0

`--warmup 10s --set ramp_up=5s --duration 25s --faults pause=1s,kill --fault-count 1`, with one generator. The new nodes were of `47863496`, which differs from the candidate only in the journal. No request failed, steal was at most 0.03%, and no election was needless.

| Nodes | Pause: gap ms; late | Kill: gap ms; late | p50; p99.9 ms | CPU µs | Bytes | Fsync | Delay |
|---|---|---|---|---:|---:|---:|---:|
| `1a408f6f` | 105.8; 12,057 | 163.7; 15,503 | 5.43; 115.8 | 30.6 | 253 | 4.3 | 0.22 |
| Candidate | 32.9; 2,661 | 7.5; 8 | 5.31; 37.3 | 24.2 | 202 | 6.1 | **2.07** |
| `1a408f6f` | 131.3; 14,277 | 83.3; 8,767 | 5.40; 98.2 | 28.1 | 256 | 3.1 | 0.21 |
| Candidate | 34.6; 2,930 | 6.9; 31 | 5.43; 12.4 | 25.4 | 192 | 4.4 | 0.23 |
| `1a408f6f` | 70.1; 9,608 | 130.4; 12,427 | 5.52; 91.7 | 31.3 | 245 | 4.0 | 0.21 |
| Candidate | 34.3; 2,967 | 6.3; 42 | 5.48; 53.7 | 26.6 | 184 | 12.7 | 0.23 |

The candidate's first run was late in its first second, before the pause, and its third beside an fsync of 32 ms. Only one run, of 0.3.0, lasted until the killed node had returned.

## Cost on a full window, alternately with 0.3.0

`--preload --duration 20s`, three pairs. Both misses of p99.9 were beside slow fsyncs.

| Nodes | CPU µs | p50 ms | p99.9 ms | Bytes written |
|---|---|---|---|---|
| `873652da` | 25.95, 24.57, 23.54 | 5.35, 5.37, 5.11 | 11.2, 68.6, 9.6 | 178.5, 152.3, 160.4 |
| `1a408f6f` | 36.01, 30.35, 27.89 | 5.77, 6.49, 5.38 | 13.3, 36.4, 12.3 | 317.9, 195.2, 160.0 |

## Twenty faults of three kinds (`873652da`)

`--preload --warmup 10s --retention 6m --faults pause,zone-cut-nodes-only,slow-link --fault-count 20` took 595 s. **The run counts neither way:** steal was 1.94%, fsync 32 and delay 10.2. No request failed, and 44 elections were needless. It took 26.0 µs and 151 bytes per event.

| Fault | Gap: median; worst | Late: median; worst | The last eight gaps, on a quieter host |
|---|---|---|---|
| Pause | 53.8; 256 | 9,596; 1,157,707 | 30, 31, 31, 32, 32, 48, 51, 71 |
| Zone cut | 52.3; 366 | 15,894; 785,666 | 30, 31, 31, 32, 32, 49, 51, 57 |
| Slow link | 56.0; 419 | 19,261; 1,572,994 | 29, 36, 38, 45, 59, 60, 61, 72 |

From 77 to 300 s, with up to 13% steal in a second, most gaps exceeded 110 ms, because the failure timeout had grown. The gaps near 50 ms were a timeout that earlier stalls had raised.
This run led to the bounded timeout of `a7f010db`, after which the twenty faults were not repeated.

## Faults with the bounded timeout (`bd8ae188` †)

Two faults of each kind in 130 s had no error and no needless election. Steal was 0.05%, fsync 3.6 and delay 0.22.

| Fault | Gaps, ms | Late | Worst second |
|---|---|---|---:|
| Link slower by 100 ms | 23.7, 23.3 | 2,774, 897 | 1.1% |
| Link slower by 18 ms | 16.4, 16.3 | 2,020, 1,558 | 0.8% |
| Pause of 1 s | 31.0, 29.9 | 2,598, 2,363 | 1.0% |
| Background pauses for 5 s | 19.1, 19.1 | 1,664, 4,538 | 1.1% |
| Restart | 17.4, 10.1 | 468, 0 | 0.2% |
| Its return | 10.7, 10.6 | 102, 10 | 0.0% |

## From six nodes to three and back

`--nodes 6 --rate 150000 --faults resize --fault-count 1`. No request failed. The second cluster missed the limit before the first move, so its CPUs do not allow that rate.

| Commit | CPUs per node | Shrink: gap; late; worst second | Growth | p99.9 ms | Steal; fsync; delay |
|---|---:|---|---|---:|---|
| `bd8ae188` † | 4 | 22; 2,488; 1.0% | 21; 11,387; 3.0% | 24.8 | 0.20%; 9.3; **11.9** |
| `c71546a9` | 3, with 2 pinned shards | 106; 94,157; 14.8% | 92; 53,673; 6.0% | 76.9 | 0.16%; 19.8; 0.24 |

## Stalls with `short-timeouts.yaml`

`--warmup 8s --faults disk-stall,pause=200ms --fault-count 2`. Attempts time out after 25 ms. Stalls with the default timeout were not repeated.

| Commit | Stall of all disks: gap; errors | Pause: gap; errors | Errors before the first fault | Steal; fsync; delay |
|---|---|---|---:|---|
| `873652da` | 87; 3,813 and 87; 1,286 | 100; 8,940 and 36; 0 | 9,558 in the first second, partly of the warm-up | 0.02%; 41.7; 0.22 |
| `bd8ae188` † | 87; 857 and 89; 1,373 | 41; 4,173 and 36; 0 | 226,535 in 3 s | 0.12%; 4.4; **125** |

The collapse before the first fault was not traced. It was the first run on its machine, and a run without faults and with 10 s of warm-up had no error.

## Overload

Nodes of 3 CPUs with 2 shards were offered about 900,000/s for 8 s. Their sustained rate was not measured; the base rate is the highest that was tried. The generator was late in the first three runs (1.9 to 6.5 ms), whose steal was under 0.05%.

| Commit | Workload, base rate | Acknowledged/s in the surge | Recovery |
|---|---|---:|---|
| `873652da` | Short timeouts, 300,000/s | 387,000 | 3 s; the generator's retries had a backlog of 4.6 s |
| `a7f010db` | The same, with bounded retries | 450,000 | 1 s |
| `a7f010db` | `peak.yaml`, 330,000/s | 565,000 | **None in 8 s**: errors for 7 s, and then a p99.9 of 37 ms |
| `83c7c5c8` † | The same, in three experimental variants | 517,000, 612,000, 592,000 | None in 8 s: p99.9 was then 1,026, 53 and 90 ms |

## 600 clients

`--shards 4 --set light_client_count=600 --set ramp_up=15s --warmup 8s --duration 15s`, on 7,200 connections. No request failed, steal was at most 0.02%, and delay 0.43.

| Commit | CPUs per node | p50; p99.9 ms | Late | CPU µs | Fsync |
|---|---|---|---:|---:|---:|
| `873652da` | 5, unpinned | 9.1; 66.2 | 802,036 | 34.9 | 1.5 |
| `a7f010db` | 5, pinned | 5.2; 22.1 | 4,725 | 35.0 | 3.8 |
| `a7f010db` | 6, pinned | 5.3; 10.7 | 1 | 34.0 | 2.8 |

## Other workloads

Each ran for 10 s on `a7f010db`, except the first two, which ran for 20 s on `bd8ae188` †. No request failed.

| Workload | p50; p99.9 ms | Late | CPU µs | Steal; fsync; delay |
|---|---|---:|---:|---|
| `short-timeouts` | 5.1; 7.3 | 0 | 23.3 | 0.01%; 1.8; 0.21 |
| `batches` | 4.9; 7.5 | 0 | 20.2 | 0.01%; 2.2; 0.70 |
| `hot-merchants` | 5.6; 12.6 | 0 | 27.6 | 0.44%; 7.4; 0.83 |
| `late-events` | 5.1; 10.9 | 0 | 26.2 | 0.22%; 4.6; **2.13** |
| `long-ids` | 5.2; 9.6 | 0 | 26.5 | 0.02%; 4.3; 0.22 |
| `new-cards` | 5.2; 10.5 | 0 | 24.6 | 0.09%; 4.5; 0.23 |
| `ramps` | 5.0; 8.3 | 0 | 32.2 | 0.02%; 2.1; 0.21 |
| `refund-races` | 5.0; 10.7 | 0 | 21.1 | 0.03%; 5.0; 0.22 |
| `sequential-ids` | 5.1; 10.5 | 0 | 23.1 | 0.02%; 3.5; 0.21 |
| `uneven-zones` | 5.1; 10.8 | 0 | 19.7 | 0.03%; 4.9; 0.21 |
| `fraud-rules` | 5.3; 19.0, and 27.4 in one zone | 2,283 | 34.7 | 0.11%; 7.7; **3.07** |

`guarded-appends` has no verdict: timeouts of 90 and 130 s ended both runs (`a7f010db`, `c71546a9`), the second during the audit. There each second's p99.9 was 12 to 20 ms, without an error.

## Against Aeron Cluster (`873652da`)

`benchmarks/compare` with appends only, nodes of 4 CPUs and steps of 10 s. The cells give p99.9 in ms, in bold where the limit held. The generator was late in the step of 173 ms. This program reports no steal time.

| Round | Velocity at 600,000/s | 800,000 | 1,000,000 | 1,200,000 | Aeron at 1,000,000/s | 1,500,000 | 2,000,000 | 2,500,000 |
|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| 1 | **16.1** | 20.7 | 40.4 | | **13.1** | **13.1** | 25.2 | 20.3 |
| 2 | 173 | **14.9** | 27.3 | 125 | 25.6 | **13.2** | **11.2** | **15.7** |
| 3 | **12.9** | **13.2** | 31.3 | 75.3 | **10.9** | 35.4 | 20.2 | |

The medians of the highest rates are 800,000 and 1,500,000/s. Aeron's misses do not follow its rate, so 0.53 flatters Velocity; the best rounds give 0.32. At 1,000,000/s Velocity took 8.1 to 9.3 µs, and Aeron 2.9.

## The scorer before the candidate

[Its design entry](../design/scorer-apply.md#on-three-nodes) has the runs with five shards (`88493266` †) and with six (`ddc3b717` †). Their steal was at most 0.04%.

## The fault suite

Neither run has a verdict, because a timeout ended both during the faults that follow the audit.

| Command | Commit | Until the timeout |
|---|---|---|
| `fault-test --seed 2701 --rate 100000 --cpus-per-node 7 --duration 4m` | `c71546a9` | One restart with a schema change, a restore and a node's replacement filled the 240 s. It had a gap of 277 ms, no error and no violation. Ended at 450 s |
| `fault-test --seed 5202 --partitions 48 --shards 2 --rate 5000 --duration 1s` | `a7f010db` | The restore kept 24,149 of 24,149 events. Ended at 170 s |

## Not run

Listing at 300 million events, the archive, the scorer over HTTP, `benchmarks/recovery`, an hour of background pauses, slow disks and CPUs, and latency during a purge were not repeated for lack of time.
