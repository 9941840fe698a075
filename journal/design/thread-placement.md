# Thread placement and the tail

The machine and method are those of [write pacing](write-pacing.md): one short run per row, so differences under about 30% in
p99.9 are noise. Nodes have 7 CPUs and 4 shards. Temporary probes counted every log write, loop iteration, sleep and lookup that
took over 3 ms, and `/proc/*/schedstat` gave the time that each thread waited for a CPU.

## Problem

After pacing, 1,000,000/s ran at a p50 of 12 ms but a p99.9 of 60 to 80 ms, on nodes that used under 5 of their CPUs. Threads were
waiting in run queues beside idle CPUs: the log writer waited 0.16 to 0.20 s per second while it ran for 0.21 s. One such wait is
a 4 ms scheduler tick, and a request passes through ten threads.

## Pinning

| Placement | Rate | Shards' wait, s/s | Log writes over 3 ms | p99.9 |
|---|---|---|---|---|
| Scheduler's choice | 250,000 | 0.15 | 158 | 15.2 |
| A CPU per shard and one for the log writer, set once from outside | 250,000 | 0.01 | 22 | 13.9 |
| The same | 1,000,000 | 0.45 | 47 | 319 |
| The same, on tmpfs | 1,000,000 | 0.44 | 0 | 134 |
| `pin_threads`; the generator's senders and the delay line on CPUs of their own | 1,000,000 | 0.00 | 208 | 20.1 |
| The same, twice more (with idle polling; under the profiler) | 1,000,000 | 0.02 | 357 | 27.7, 32.7 |

The first attempt made 1,000,000/s worse, and tmpfs showed that the disk was not the cause. Shards started checkpoint and lookup
threads on demand, and those inherited the shard's CPU. Pools now start their threads at once, and `ThreadPinner` sorts all
threads by name every second, which also covers those of the JVM and RocksDB. In the same runs two of the generator's senders
shared a CPU with a client thread and fell behind.

`pin_threads` is off by default because nodes that share CPUs would all choose the same ones.

Shard count: 6 shards on 7 CPUs, unpinned, collapsed at 1,000,000/s (p99 2 s), as did 5 shards on 8-CPU nodes. Both runs had one
client per zone, whose thread saturated and whose collector then took 1 to 1.8 cores, so they say little about the nodes. The
default is three fifths of the CPUs, which leaves room for checkpoints and compaction.

## Compaction and lookups

Compaction starts at a partition's tenth checkpoint, which short runs never reach, so these runs used checkpoints of 8 or 12 MiB
instead of 64 MiB. That compacts more than the default does.

| Variant | Rate | Appends' lookups over 3 ms | Log writes over 12 ms | p99.9 |
|---|---|---|---|---|
| Compaction writes at 256 MiB/s, reads unpaced; 0.7% false positives; one lookup batch for all writes | 800,000 | 4,629 (with refunds) | 90 | 49 |
| Reads and writes paced at 3 × the rate of checkpoints; 21 filter bits; decisions looked up apart | 600,000 | 4 | 7 | 21.5 |
| The same with RocksDB's direct I/O | 600,000 | 1 | 3 | 19.4 |
| The same, buffered, at a fixed 512 MiB/s | 600,000 | 368 | 900 | 297 |

The last run lost 3.4 cores to the hypervisor, so it proves nothing about the fixed rate. The first two rows also differ in rate.

A false positive rate of 0.7% looked harmless, but p99.9 is decided by anything above 0.1%, and those lookups shared a batch with
refunds that read the disk. The larger filter costs about 1.1 more bytes of memory per record. Direct I/O is not used: its gain
is within noise, it was worse at 1,000,000/s (49 against 30 ms), and it needs a fallback for file systems without it.

## Compaction in long runs

Both 10-minute runs at 250,000/s had a p99.9 of 46 ms, though short runs have 12 ms. Default card reads, which need no fsync, stayed
at 11 ms. The second run sampled `/proc/diskstats` every second:

| Minutes | Disk reads, MiB/s | Disk writes, MiB/s | Mean p99.9 of a second, ms |
|---|---|---|---|
| 1, 2 | 120, 75 | 289, 263 | 32, 28 |
| 3, 4 | 5, 9 | 174, 167 | 12, 13 |
| 5, 6, 7 | 38, 74, 106 | 217, 281, 289 | 20, 23, 23 |
| 8, 9, 10 | 16, 11, 23 | 188, 181, 190 | 14, 15, 16 |

The tail correlates with bytes read (0.52) and with steal time (0.50), hardly with discards (0.14), so our first guess, file
deletion, was wrong. All partitions reach their tenth checkpoint together, so compactions come in waves at the full paced rate.
The cause and the fix, direct I/O after all, are in [background I/O](background-io.md).

## What bounds 1,000,000/s

The machine is full: 21 CPUs for nodes, 3 for the delay line, 3 for senders, and 5 for six client threads and their collector.

1. Client threads wait 0.15 s per second for a CPU, and stall for over 3 ms 10 to 30 times per second.
2. Shards are 77% busy, so the backlog of a stall takes over three times as long as the stall to drain.
3. The three nodes share one disk queue. A slow write delays all replicas at once, so the quorum does not hide it.

Variable-length integers were 9% of a shard's profile. Encoding and decoding them without a loop changed `ApplyBenchmark`'s apply
from 792, 1,160 and 1,132 ns to 846, 1,057 and 1,090 ns in alternating runs on a shared machine, which is noise, so the loops stay.

Not tried: placing partitions by load. [Answering from the client's zone](local-answers.md) was built later.

## A fifth shard on seven CPUs

With forwarded writes, four shards were 88% busy at 1,000,000/s and fell behind after 30 s. Five leave two CPUs for everything else.
One run each, 15 s measured; "slices" is a scheduler slice of 100 µs for the log writer and the VM thread and 300 µs for lookups, with
which they preempt background work.

| CPUs, shards | Rate | Other threads | Log writers' wait, s/s | p99.9 ms |
|---|---:|---|---:|---:|
| 7, 4 | 1,000,000 | A CPU for the log writer | 0.30 | 222 |
| 7, 4 | 1,000,000 | The same, slices | 0.12 | 193 |
| 7, 5 | 1,000,000 | A CPU for the log writer, so one for checkpoints | 0.03 | over 2,000 |
| 7, 5 | 1,000,000 | Share two CPUs (the host took 130 CPU seconds, so this says little) | 0.44 | 69 |
| 7, 5 | 1,000,000 | Share two CPUs, slices (kept for nodes with two spare CPUs) | 0.20 | 24.2; 28.2 over 30 s |
| 7, 5 | 1,000,000 | The same, background work in `SCHED_IDLE`, 1 MiB writes | 0.08 | 22.6 |
| 4, 2 | 550,000 | A CPU for the log writer | 0.11 | 58 |
| 4, 2 | 550,000 | Share two CPUs, slices | 0.08 | 24.5 |
| 4, 3 | 600,000 | Share one CPU, slices; compaction would not fit beside this | 0.43 | 16.0 |
| 4, 3 | 650,000 | The same, `SCHED_IDLE` | 0.16 | 226 |

`SCHED_IDLE` was not kept, because busy HTTP threads would starve checkpoints and the collector. Five sevenths of the CPUs was the default
in `8199399` and was withdrawn: on two shared CPUs the JIT compiles so slowly that a new cluster was overloaded at 250,000/s for 7 s, and a
restart made 86,000 to 412,000 requests late, against 30,000 with four shards. The default is five eighths: five shards on eight CPUs, four on seven.

Two more changes were not measured by themselves. Apply works in groups of 128 commands but prefetched only 64 keys per table; the resulting
misses were 5% of a shard's profile at 800,000/s. And the page reserve was touched from Java code, where a page fault of several
milliseconds holds up a safepoint; it is now zeroed in a native call.
