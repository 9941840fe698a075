# The heap filled behind a failing checkpoint

- **Found by** an independent test under load. With a directory in place of `manifest.tmp`, a heap of 512 MiB and 28,000 guarded appends/s on 6 partitions,
  the node ended with `OutOfMemoryError` after 170 s, at a third of its `memory_budget`.
- **Cause.** Window inputs waited for their checkpoint as `byte[]`. Their only bound was 256 MiB per partition, whatever the heap and the number of partitions.

## Window inputs

| Option | Result |
|---|---|
| An equal share of the heap per partition, as log entries have | Not built. A sixth of 3 GiB for 12 partitions is 42 MiB each, so a healthy node would have to start checkpoints at about 10 MiB of inputs, and more often with more partitions |
| Off the heap, in the blocks that records use | Chosen. `memory_budget` counts them, checkpoints keep their pace, and the copy through an open chunk on the heap is gone |

Moving them alone would only have moved the failure, because a follower above its budget still collected 256 MiB in each partition. A follower whose node has exhausted its
reserve now waits for its running checkpoint from 256 KiB on. The floor lets a node whose windows fill the budget still apply time steps and digests without a pause.

## The index of the write-ahead log

It took 12 to 24 bytes of heap per entry. For a peer that is down, `wal_size_limit` bounds the entries. For a replica whose checkpoint fails, only the disk does, and a start rebuilds the whole index.

| Option | Result |
|---|---|
| Release segments when the index is full | Not built. It cannot release entries that no checkpoint covers, and it costs a lagging peer a full copy |
| Refuse entries when the index is full | Not built. The replica would leave the quorum, and a start with a smaller heap would still fail |
| Spill the index to a file | Not built. It needs disk space just when checkpoints fail for lack of it |
| Keep only the newest offsets, and search for older entries | Chosen. The offsets take 8 bytes per entry, within a sixteenth of the heap |

`SegmentSearch` reads the groups of one segment, skips other partitions' records by their length, and resumes at the group of its last result. It accepts a record only if the log
has that epoch at that index, so a replaced entry is never returned.

## Other heap that grew

- A checkpoint's metadata holds the outbox, up to 2.5 MiB per partition while a destination is unavailable. The manifest and an unwritten checkpoint each keep a copy. The outboxes' limit now shrinks to fit a sixteenth of the heap.
- A backup recorded up to 1 GiB of entries per cluster, and more beyond 128 partitions, possibly all on one node. That is now at most a third of the heap, which is the same limit at the default of 3 GiB up to 128 partitions.

Both were found by reading the code, and neither was shown to end a node.

## Tests and cost

- **Seen failing.** `WindowInputMemoryTest`: 40 MB of inputs allocated 40 MB of heap. `SlowCheckpointTest.stopsApplyingOnAFollowerThatHasExhaustedItsReserveDuringACheckpoint`: 15 MB more were applied.
  `BoundedIndexTest` needs the new limit, so it never ran on the old index. `NodeLimitsTest` checks the shares.
- **Real nodes.** The same load ran for 300 s. The native memory of the failing node stopped at 2,345 MiB, against about 740 MiB on the others, and no request failed after the warm-up.
- **Cost.** Window inputs now take part of `memory_budget`, within the same 64 MiB per checkpoint as before. A search reads a segment's bytes once per partition, through the reader's cache; its speed was not measured.
- **Limits.** The index still takes 12 bytes per partition and 64 MiB segment. An owner applies its whole log whatever its memory, so a follower that is elected with a large backlog can exceed `memory_budget`.
