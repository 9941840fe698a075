# Catching up by records

## Problem

Replicas share no files: each cuts its checkpoints at its own entries, and has its own salts, dictionaries and index seeds. A replica that its peers' log
no longer reached therefore copied its whole partition: 1,759 MiB after it had missed 165 MiB, and 200 GB after a reboot of more than 5 minutes at peak.
A copy also changed its source after any attempt that failed later than 1 s, and the next source had other files, so a pause of one second restarted it from zero.

## Options

The store has 100 million payments in 4 partitions, on three separate replicas (`benchmarks/preload --separate-replicas`). A replica has 2,837 MiB of segments and dictionaries,
897 MiB of index files and 158 MiB of windows. It has missed 178 MiB. All nodes and the generator share 4 CPUs of a busy machine.

| Design | Copied besides the windows, MiB | Receiver's CPU, s | Basis |
|---|---:|---:|---|
| All files, as before | 3,700 | 9.5 | Measured, as a rebuild |
| Identical segments, and the sender's index | At least 1,030 | 2.6 | Calculated: the missed segments and the index, at the CPU time of files |
| Identical segments, and an index built from them | 135, or up to 1,160 with the open segments | Between the two others | Calculated |
| **Records (chosen)** | **220** | **8.6** | Measured, with DEFLATE |

Identical segments were not built. They are cheaper per byte, and would let backups change their source and one replica encode for all. But:

- The index is a quarter of the bytes, and depends on when each replica merges. Copying it costs 48 GB of 200 GB for any outage. Building it needs the keys of every
  copied record, which is the decoding that this design was meant to avoid.
- Every byte of a segment would have to follow from the log. A dictionary's bound is a share of its node's memory, a replica takes a checkpoint early when its own memory is short,
  and key state and expired events are reclaimed in the background. Each would become a logged decision, and a replica with less memory could not follow it.
- The files of 0.3.0 differ already, so a cluster with 200 GB would gain nothing until each partition was copied once more.

Records cost 2 µs of the receiver's CPU each, about 20 times as much per stored byte as files. So the receiver takes files unless the records are less than half of them,
which also bounds a copy by twice what was missed.

## Finding the records

This is the design of release 0.4.0, which lost records. [Extents](catch-up-proof.md) have replaced it.

Only the first version of an event has the offset of its put. The sender needs a position before which the receiver has everything.

| Records | Position |
|---|---|
| Events and their updates | The block of the receiver's newest event, by the sort keys that scans use. Earlier first versions are skipped |
| Others | The sort key of their blocks was always 0, and now holds the log index of the checkpoint. The format is unchanged, and 0.3.0 ignores the key |

A list of such positions in the manifest would have needed a new format, and thinning. Segment times were too coarse, because a segment of outcomes can span days.

The sender repeats a few records that the receiver has. That is harmless only if each key's versions arrive in order and to the end:

- A repeated update would hide a newer event that reuses its id, so that event is repeated too, as a later version.
- An update is stored after the batch of events in which it was put. An interrupted copy can so have events without earlier updates, and the next attempt starts two batches back.
  The receiver writes its batch whenever an update is followed by an event, or each copy would move updates further from their puts.
- **The first version kept its progress at any block.** `CatchUpTest` failed in its first seed: the receiver had got an old key state again, the connection broke before the newer one, and the
  next sender's blocks began after both. A reclaimed key state also moves to a later block, so a block's key does not prove that earlier puts have been sent. Progress in
  records other than events is now kept only at the end of their kind.

The receiver's checkpoint must lie on the sender's history. Its offset alone does not show that after accepted data loss or a rollback of two disks, so the two lineages are compared.
They record restarts only from feature level 3, which also guarantees that no sender is of 0.3.0.

## Changing the source of a copy of files

The sender lists the index, the dictionaries and the other records first, and the segments of events last, oldest first. The index treats a segment that the manifest lacks as expired.
So the verified part of an interrupted copy is a valid store, and another sender can complete it by records. That pays only when more than half has arrived.

Completing less than half was rejected again by the measured costs: records take 20 times the CPU time of files per byte, so completing the second half already takes longer than copying all files.
A node copies few partitions at a time, so a lost source costs it less than half of each of those.

Before that, the receiver returns to the same source for as long as the copy has run, which costs at most twice the better choice. A verified file has a marker, and is not read again.

## What it costs

- A replica keeps its own old records, so the sender must [confirm them](#confirming-the-base). A quarantined or damaged replica copies files.
- Each catch-up seals the open segments, and copies the open dictionaries within the receiver's disk, because its own store may append to them again after a failed attempt.
- Backups still depend on their source.

## Confirming the base

A replica adopts the sender's digest with its checkpoint. In the first version, a divergence between the last comparison and the replica's checkpoint so survived the catch-up, and no later comparison could find it.
The same held for a partial copy from a sender that was outvoted afterwards. `CatchUpDivergenceTest` shows the first case.

| Option | Verdict |
|---|---|
| Compare the records since the last comparison | Only first versions of events have an offset, so the range cannot be found in the other records |
| Commit a checkpoint only once a peer has confirmed it | A replica that is cut off or behind could not free its memory, or would lose its base |
| Keep the last confirmed checkpoint too | Expired and merged files would stay, and each catch-up would copy one more interval |
| **Each replica stores its digest after every entry, and the sender looks the base's up (chosen)** | 8 bytes per entry and one fsync per checkpoint. By calculation, that is 0.6 bytes per event at 250,000/s with 48 partitions |

The values need no positions, because a match of 64 bits is the proof. A replica keeps the last 2 to 4 MiB, and while a peer misses the comparisons also those from when that began, so the outage may have any length.
A sender that has itself copied a checkpoint since then cannot confirm the base, and the receiver copies files.

## Later changes

| Change | Why | Gain by itself |
|---|---|---|
| Records are sent in columns, with inline texts | DEFLATE was 79% of the sender's CPU time, on ids and keys that are random | 1.10 and 1.17 times the missed bytes (88 MiB for 80, and 154 for 132), instead of 1.24 to 1.49 in four runs. The sender's time was not measured again |
| Four partitions at a time, from both peers | On separate machines a rebuild used one connection to one owner, at 66 MB/s | 156 MiB/s instead of 94 to 107, on 4 shared CPUs |
| Open segments are linked and sealed, not copied | A catch-up of 35 MB took 15 s on a quiet machine, most of it for the paced local copy of a segment of 250 MiB | Not measured there. On the busy machine, one run took 20 s, against 20 to 28 s in four before |

A peer that replication has not named may hold a timeline that accepted data loss has given up. A voter that installed that checkpoint could lose entries that it has acknowledged since, so such a sender checks its epoch.

## One budget per shard

Each replica that was behind applied a step of 8 KiB or more, which grew with the time between its polls. Six replicas so drove each other to iterations of 50 to 90 ms, and a scorer's bytes cost several times as much as a payment's.
The steps are now timed, and all replicas of a shard take turns within 1 ms per iteration. The budget grows to a quarter of the other work, which is stable up to a utilization of 80%. Half of it would diverge from 50% on.

## Interruptions, with real processes

The replica has 4 partitions of 1 GB. Each is one run of `benchmarks/recovery`, and every answer was verified.

| Step | Stored, MiB | Copied, MiB |
|---|---:|---:|
| `paused-rebuild`: a source is stopped for 1 s at 40% | 3,964 | 3,964 |
| `lost-source-rebuild`: it is stopped for 60 s at 90%, and the other peer completes two partitions by records | 4,109 | 4,667 |

In the second run those two partitions had no majority for 54 s: 19 s of waiting for the source, and 35 s for 8 million records each, with DEFLATE. Copying their files again would have been sooner on these CPUs.
The choice counts bytes, not time.

## The size of the log

`wal_size_limit` stays at 8 GiB, not a share of the disk. A start reads every segment of the log, so a peer that restarts during an outage would take longer in proportion, while its partitions have no majority.
The returning replica would also apply the log on its shards, beside requests, where records are appended by paced threads. A larger limit pays where the windows are larger than the log of the outage. This was not measured.

## Three sizes

![CPU, start, catch-up and latency at three sizes](catch-up-sizes.svg)

`benchmarks/plot sizes benchmarks/results/sizes.jsonl` draws one run at each of 1.2, 12 and 120 million events, at 20,000/s. All nodes and the generator shared 4 CPUs of a busy machine, so the latency is the machine's.
The catch-up follows an outage of 3 million events, and used DEFLATE. From the smallest size to the largest, CPU time went from 74 to 71 µs, the start from 12 to 15 s, and the copy from 246 to 253 MiB.

At 39,111 files, a status request cost shard 0 a total of 0.31 ms and the other shard 0.12 ms, with their wake-ups and socket calls, on that machine. A node without files had the same sum, 0.48 ms in the same tool.
Building the status was a tenth of shard 0's samples. The `periodic` threads took 15 ms per second instead of 495, since they measure a store again only after it has changed.

A second measurement, at 28,630 files and a load of 80 on that machine, gave shard 0 0.32 and 0.41 ms in all, so **the limit of 0.2 ms is not shown**. Nothing in its profile grows with the files. Two fifths of building the status
were the node's counters, and the rest cold code and cache misses. Collecting those counters on another thread would save about 0.1 ms and add a wake-up, and was not built.

The `filter` thread had visited every index file four times per second, and for each filter that it loaded: it used 39 CPU s during that start. It now queues a 64th of the loads per scan, and scans only after a change. The queue alone gave 12.6 s.
