# Accepted data loss, fuzzing and overload

The machine was shared and heavily loaded, so run counts and durations are only indicative.

## Numbering after accepted data loss

A partition that continues from an older log reused its offsets and delta numbers. `AcceptedDataLossTest` makes the surviving
node lag in one partition and wipes the other two. Before the fix 13 of its 15 cases failed: 9 never served again, and 4 gave a
wrong merchant count. Afterwards it passed with 1,500 random seeds of two losses each.

| Option | Verdict |
|---|---|
| Each new owner announces its last delta number, and destinations move back to it | Wrong on paper: if an owner produces deltas and fails before it announces, its successor's number hides the reuse. |
| Order deltas by (epoch, number) | Correct, but every acknowledgement, trim and proof carries a pair, and reused offsets still make tokens hold too early. |
| A proof holds if its deltas are trimmed at the source | Rejected: a lagging follower would answer without deltas that its owner has committed. |
| **Timelines** | Chosen. |

Verification already skipped a million epochs when a voter stayed silent; it now also does so when a majority of disks is lost.
The state machine sees that jump in the log and skips 2^44 offsets, and a delta's number includes the high bits of its command's
offset. Every comparison stays one `long`, and without a loss all numbers are as before. Three additions were needed:

- A batch names the number before its first, so the gap check is as strict as before across a jump.
- A source's proof carries its trimmed number. A destination's owner that is behind it logs a skip. Trims follow commits, so this
  happens only after a loss. Proofs also flow when the source is idle, which a flag in batches would not.
- A newer proof with a lower number replaces waiting ones, which could name deltas that no longer exist.

Not covered: a loss that no remaining replica can notice starts no timeline. Examples are all three disks of a partition in a
cluster of six nodes, or one empty disk together with an old copy of another.

## The outbox in a checkpoint

`beginCheckpoint` encoded every undelivered delta on the shard thread, up to 128 MiB. It now copies one reference per 128 deltas
and the last chunk of each destination, and the checkpoint thread encodes them. Shared chunks are not reused. The pause was not
measured, and each checkpoint still writes the whole backlog.

## Fuzzing

Each target ran for 1 to 3 minutes in total. The simulator-based ones build a cluster per input, so that a finding reproduces,
and reached only 40 to 900 inputs a second, like those that sync files; the plain decoders reached up to 90,000. `ClientRequest`
has seen about 21,000 inputs, which is shallow.

| Target | Finding | Fix |
|---|---|---|
| `WalRecovery` | A negative body length threw out of recovery | The group counts as damaged |
| `WalRecovery` | Epoch −1 matched the value for "unknown" | It matches nothing |
| `CheckpointMetadata`, `WindowChunk` | A time beyond 2^47 stopped the node, in one case only at the next append | Malformed content, which now resets the partition like a bad checksum |
| `Response` | An unknown decision index threw an index error | Malformed |

All need a valid checksum over wrong bytes, or a faulty node. No client request produced a finding.

## Memory that clients control

The fuzzer sees one input at a time, so it could not find these; they came from multiplying the limits.

| Limit before | Worst case, computed | Now |
|---|---|---|
| 32,000 minimum positions per read, 16,384 waiting reads | 6 GB per replica | At most one position per partition |
| A feed read of 256 records counted as one request, as did a write of 16 KiB | Over 100 MB of keys, or 256 MB of writes, per partition | Requests are weighted |
| Reads of a closed connection waited up to 10 minutes | One client blocks a replica's reads after it has gone | Dropped at the next scan |
| 32 MiB of responses and 64 KiB of an unfinished frame per connection, never shrunk | The heap, with a few hundred connections | 64 MiB per shard, and idle buffers shrink |
| Connections before `HELLO` were not counted | No file descriptor left for the log | 1,024, and the oldest is closed |

A wrong guess: I expected memory to return to its baseline by itself after a shortage. Windows expire by log time, which stops
on an idle partition once the shortage is over, so the rest is freed with the next writes.

Open: connections get no fair share of CPU. While 24 connections pipelined 20,000 status requests each, another client's status
request failed after about 1 s. And an owner that is short of disk or memory refuses writes instead of handing over.

## A native leak in checkpoint transfers

The `CheckpointTransfer` fuzz target reached libFuzzer's 3 GB limit after 20 s with a 1 GiB heap. Without Jazzer and with a 128 MiB heap,
the resident size grew from 0.2 to 3.3 GB in 12,000 inputs, one transfer block each. The sender read an `O_DIRECT` channel into a
heap buffer. For that, JDK 25.0.3 takes a temporary buffer from its cache, drops it without freeing it if it is not aligned, and allocates
another (`sun.nio.ch.Util.getTemporaryAlignedDirectBuffer`). So a sender could leak as much memory as it sent, outside every budget.

Each block is now read into aligned memory of a confined arena, and the same loop stays at 0.23 GB. A direct `ByteBuffer` per block would
be freed only by a garbage collection. The log already used aligned direct buffers.
