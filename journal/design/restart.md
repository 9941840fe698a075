# Start time

At 250,000 authorizations/s a node restores 75 million events into the windows of cards, and as many into those of merchants. On 7 CPUs it must be
current within 15 s, whatever the length of its history. Since cards have [no window inputs](apply-path.md#replaying-events-instead-of-inputs), that
work alone took 17 to 25 s in the benchmark below. It now takes 12 to 16 s there. A start takes [about 6 s more](#a-whole-start), so **the target is not shown to be met, and
would be missed at this load.** No node was timed on a full window.

## Method

`WindowReplayBenchmark` writes one of 12 partitions: three windows of 6.25 million events, 3.3 million cards, and a 54 MB dictionary. It then restores
12 hard-linked copies, with direct I/O, in a new JVM on 7 CPUs. The times include compilation and page faults, but not the JVM's start, the log, the
move of the read edge or the catch-up. The class path is that of [`SegmentBenchmark`](history-segments.md#method).

```sh
RUN="java -XX:+UseZGC -Xms2g -Xmx2g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages --enable-native-access=ALL-UNNAMED
  --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED -cp target/classes:target/test-classes:$(<target/classpath)
  com.nivaro.velocity.storage.checkpoint.WindowReplayBenchmark"
mkdir -p target/replay/0 && $RUN write target/replay/0 6250000 3
for copy in $(seq 11); do cp -al target/replay/0 target/replay/$copy; done
taskset -c 0-6 $RUN restore 12 target/replay/*
```

**All times are from a loaded machine.** Its load average was 29 to 53, and other processes used the same 7 CPUs and the same disk.

## Results

Three alternating rounds. Every run restored the same number of keys.

| Version | Elapsed, s | CPU ns per event: cards | Merchants |
|---|---|---|---|
| Records, 7 threads | 24.8, 18.1, 16.8 | 767, 888, 765 | 174, 190, 182 |
| Columns, 7 threads | 15.6, 13.8, 14.6 | 548, 567, 599 | 174, 191, 194 |
| Columns, 12 threads | 15.9, 11.6, 11.9 | 552, 653, 639 | 191, 168, 190 |

An earlier round at a load of 150 to 240 took 35.4, 24.9 and 26.7 s.

| Change | Own gain |
|---|---|
| The scan decodes a group's offsets, times, flags, keys and numbers into reused arrays. Before, it rebuilt each record, copied it twice and parsed it | 29% of the cards' CPU time |
| A thread per partition, up to four per CPU. On 7 threads, 12 partitions take two rounds, and a thread that waits for the disk leaves its CPU idle | 2.2 and 2.6 s in two rounds, and a loss of 0.3 s in the most loaded one. It costs about 8% more CPU for cards |
| The log is read during the restores | Not measured. The log reads at [0.7 GB/s](write-ahead-log.md), and that time followed the last partition |
| The texts that the replay has loaded stay in memory, and the dictionary adopts them | A lookup takes one read from the start, and the texts are read once. Reading them is 8% of the cards' CPU time |
| The dictionaries load in the background | Not timed. It matters for a stream whose windows need no scan |

## A whole start

Three nodes of 7 CPUs with 1.5 GB heaps were killed after traffic of 100,000/s, at a load average of 28 to 50. After 8 million events all served again
in 9.7 s. After 3.7 million, `cluster start` took 10.8 s, and samples of one node's threads gave these phases. Each is one run, of the new code only.

| Seconds | Phase |
|---|---|
| 0 to 2.5 | The JVM, its heap, the configuration and class loading, mostly on one thread |
| 2.5 to 5 | The restores, with 9.7 s of CPU while the compiler is busy. That is three times the benchmark's cost per event. The scan of the log ended within them |
| 5 to 6 | Creating the shards and servers |
| 6 to 8.5 | Elections and the replay of the log, on 4 shards |

The phases outside the restores are thus the next work: an ahead-of-time cache of classes and profiles, and loading the other classes during the restores. Neither was tried.

## Roofline

ns per card event, from one profile that is scaled to 600. The bounds are estimates, with 25 ns for an [overlapped miss](windows.md#roofline).

| Work | Bound | Profile |
|---|---:|---:|
| Window store: a bucket and a record, 39% new keys, sorting entries | 90 | 235 |
| Page faults of windows and dictionaries, 60 bytes per event | 10 | 52 |
| Dictionary: a handle and an entry, and a copy of 17 bytes | 65 | 120 |
| Selecting rows, hashing keys, operands | 25 | 85 |
| Reading, verifying and decoding blocks; loading the dictionary's texts | 25 | 106 |

The profile is flat: apart from page faults, no method has more than 6%. The restoring threads take their own page faults, so those are already parallel.

## Decisions

- **The log is scanned early, but opened last.** Opening writes the recovery's verdict and may release segments, and a restore can still reset a damaged store
  or refuse the start. A scan changes no segment, and is repeated if a checkpoint's position has changed.
- **A restore moves the read edge to the wall clock.** After a stop of all nodes, the first request would otherwise
  [subtract the events of the whole outage](windows.md#limits). This also covers a copied checkpoint. A shard keeps that edge until it knows cluster time,
  and then sweeps the seconds since the restore in slices. A wrong wall clock changes no answer. A replica that catches up from the log moves both edges with each entry.
  The step remains after a long loss of quorum without a restart, since cluster time is unknown meanwhile.

## Not built

| Option | Why |
|---|---|
| Separate threads for the cards and the merchants of a partition | With 12 partitions on 7 CPUs no CPU lacks work. It would gain at most a quarter on a node with more CPUs than partitions, and corrections of cards are in the merchants' chunks |
| Asynchronous reads ahead of the decoder | Another partition's thread uses the CPU during a read |
| Finding a card's window record by its ordinal | It would replace the dictionary's and the bucket's misses by one, for known keys. It needs a second way into the window store. This is the next design to try |
| More frequent checkpoints | A partition replays at most 64 MiB or 60 s of log. That replay is part of the last phase above |
