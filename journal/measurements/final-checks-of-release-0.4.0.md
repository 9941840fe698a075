# Final checks of release 0.4.0

The first pass ran on `873652da`, and the second on the release candidate `70565075`. Both shared a 32-CPU machine with other tests, at a load of 70 to 350, so their latencies mean nothing.

## Found and fixed

Each has a test that failed before, except the last two.

| Defect | Found by |
|---|---|
| [One slow clock kept cluster time disputed](../bugs/clocks/dispute-after-a-disputed-correction.md) | Simulator seed 20002044 |
| An archive's follower that stayed behind [wrote no cut](../design/archive.md#measurements) | Known |
| One sum beyond 64 bits stopped a whole replay | Known |
| HTTP could not load mutable values | Known |
| `ReadOptions` and `OutcomePage` had lost a public constructor of 0.3.0 | A comparison of both clients with `javap` |
| The changelog lacked three metrics and some JVM options, and had outdated entries | A comparison of options, settings, metrics and the OpenAPI file |

Release 0.1.0 stored no log time, so its events are still exported with their event time in that column. Each partition's rows are in log order.

## Simulator

Of every 4,800 seeds, 1,000 had moves, 500 schema changes, and 300 both.

| Commit | First seed | Seeds | Failed |
|---|---|---:|---|
| `873652da` | 20000001 | 14,100 | 20002044 |
| `0ee920d0`, with the fix | 20100001 | 4,500 | None |
| `70565075` | 20200001 | 12,600 | None |

## Fault suite

All runs had 4 CPUs for the nodes and the generator, unless the row says otherwise.

| Seed | Commit | Result |
|---|---|---|
| 5202, 48 partitions, 5,000/s | `873652da` | **Failed** twice at its first fault: the restore took over 135 and 133 s |
| The same | `873652da` | That restore ended in time. Four faults, the audit and two data losses passed. **Stopped** after 45 minutes, in its last fault |
| The same for 30 s, on 24 shared CPUs | `70565075` | Passed with 7 faults, three of them data losses, and no violation |
| 4101, six nodes, 2,000/s | `873652da` | **Failed** at its second fault: a node did not get its partition back in time. The likely cause is that its threads stalled for over 1 s at a load of 280, which delays that return |
| The same, with nodes without the optimizing compiler | `70565075` | Passed with 13 faults, three of them data losses. Its audit of 1,811,001 events and 22,016 refunds had no violation |

`ReleaseUpgradeTest`, the upgrade from `1a408f6f` with a rollback, passed on `66cd171e` and on `70565075`.

### The slow restore

Seed 5202 restores 48 partitions to six new nodes in its first fault, beside the four nodes and the generator of the test. The kernel's scheduler statistics of the second failure show where the time went:

| Process | Elapsed | CPU time | Of which the optimizing compiler | Its main thread ran | and waited for a CPU |
|---|---:|---:|---:|---:|---:|
| `velocity restore`, with the nodes' start | 127 s | 37 s | 17 s | 5 s | 44 s |
| Each of the six nodes | 76 s | 25 s | 11 s | 3 s | 27 s |

Seven cold JVMs needed 188 s of CPU time and got 1.5 CPUs. Nothing hung: the command printed its result as the timeout ended. On 24 shared CPUs the same step took 37 s, with a fifth of the data.
The suite now keeps the logs of a restored cluster that does not start.

## Scripts that showed earlier bugs

There are 145 cases without their controls. The nodes ran without a warm-up, and except in the last reruns without the optimizing compiler.

| Run | Commit | Cases | Passed | The others |
|---|---|---:|---:|---|
| At low priority, with a load of 250 to 350 | `873652da` | 20 | 8 | Timeouts of starts, backups and appends, or stopped. All passed later |
| The rest, with the adapted ones again | `873652da` | 147 | 130 | See below |
| All but 22 on exhausted resources and 3 obsolete ones | `70565075` | 120 | 119 | The refused backup of 0.1.0 |
| Eight of those 22, at a load of 170 to 280; the other 14 were not repeated | `70565075` | 8 | 4 | The last four below |
| Those four, at a load of 80 to 135 | `70565075` | 4 | 3 | Connections that never read, also in one more run |

| Cases that did not pass | Cause | Then |
|---|---|---|
| A repeated restore; a schema change after a cut; a shortened retention; a cluster created with wrong clocks (3) | The commands now need `--schema-is-latest`, `--allow-event-loss` or `--ignore-clock` | Passed with the option, and with `Velocity-Time` |
| A damaged total | The record's layout has changed | Passed with the new one |
| A large run of deltas | Its 15 s were too short | Passed with 180 s |
| A truncated Kafka partition | The broker was not up in time | Passed on the candidate |
| Quoted keys after an upgrade, and from a client of 0.1.0; a restored backup of 0.1.0 | Obsolete: the node refuses level 1 and that client, and the restore needs `--allow-new-decision-ids` | |
| A clean stop of all nodes | Obsolete: it expects unsafe behaviour | |
| A paused source of a copy | Appends resumed after 7.0 and 10.3 s, against a limit of 5 s. The copies had changed their source within 1.6 s | Passed with 4.0 s |
| Connections that never read | 1 of 2,100 appends failed; with a valid `Host`, 19 did, one of them before the first such connection | **Still fails**, with 3 and 4 of 2,100. See below |
| Pipelined status requests | Its handshake was that of 0.2.0. With the new one no append failed, but the median was 433 ms against a limit of 100 | Passed with 26 ms |
| The heap with 96 partitions | It appended only 457 and 365 MiB of 512 in its time. No node ended | Passed with 640 MiB |

When 500 or 1,000 HTTP connections each pipeline 100 reads to one node at once, another caller's append to that node can wait for 1 to 2.5 s, and get the retryable `overloaded`. On an idle machine the script passed once with `ce728e2f`, and its slowest append took 524 ms.
Release 0.3.0 [did so too](checks-of-release-0.3.0.md#after-the-last-fixes) on a busy machine, and passed on a quiet one. The candidate was not tried on a quiet machine.

## A fresh clone

On `0680a2c0` and `b7c68b7b`, a user without root ran `bin/velocity demo`, built the archive, and ran `demo` from it in another directory. All passed, the first time with an empty Maven repository.
`bin/test protocol` passed. On the first commit, the plain `bin/test` failed once in a network namespace without access to Maven's repository. With access, it selected 51 jobs, and was stopped after the first.

## Changed tests

The changed tests were read by someone who had not written them. Four are weaker:

- `ImportCommandTest` counts a duplicate as an added row, so it would miss two new rows that wrongly get one id and payload.
- `StorageFailureTest` has 200 concurrent lookups instead of 6,000.
- `PartialAnswerTest` allows further missing sources until one answer is exact.
- `PeerHeartbeatsTest` no longer requires few suspicions of a machine that stalls every 3 to 10 s, which [was given up](../design/bounded-timeout.md).
