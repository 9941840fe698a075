# Review of the history store and its seams

The changes after `0586662b` were written in parallel, in 90 minutes. This review was by a model that wrote none of them. It read the code for wrong answers,
lost data and leaks, and then ran a differential test over the seams.

## Method

| Part | Depth |
|---|---|
| `storage.history`, checkpoints, transfers, backups, migration, `io_uring` | Read, except for the page and column codecs |
| Expiry, replay of windows, retention changes, feed spans, backfill | Read, and run in `StoredStateTest` |
| Latches and snapshots, outbox and delta streams, sliding totals, repair of metadata, users of `ByteWriter.truncate` | Read only |
| Client, load generator, tree tables | Not read |

`StoredStateTest` gives the same requests to two states. One checkpoints to the real store and restarts from it, and the other keeps everything in memory.
Every command, answer and read must have the same bytes, and a backfilled aggregate must equal the one that it copies. The suite runs two seeds, and
`-Dvelocity.seedCount=N` runs more. After the fixes below, seeds 0 to 15 passed.

As a check of the test, I let checkpoints delete the expired events that a window still replays. The first version of the test missed that in its two seeds.
With more schema changes and restarts, both seeds find it.

## Fixed

| Finding | Effect | Test |
|---|---|---|
| The feed expired outcomes by the time of the read, which follows the clock. Expiry pauses after a jump, but only once the time step is logged. | A read in between moved its cursor past retained outcomes, so the consumer never got them. The feed now uses log time, and may list an outcome a few seconds after its event has expired. | `FeedExpiryTest` |
| An expired record whose conflict time had expired too was not treated as absent. | A request that two rules refuse got either cause, depending on whether the owner had deleted the segment. Nothing was stored in either case. | `StoredStateTest` |
| `HistoryStore` opened its index before steps that can throw. | The index's descriptors stayed open. It is now opened last. | None: those steps do no I/O, so a test cannot make them fail |

## Left

| Finding | Why |
|---|---|
| On a stream without a retention, a conflict records any time, even `Long.MAX_VALUE`. If a retention is added later, that record keeps its segment of up to 256 MiB on disk until then. | I made such a request `invalid_input`, and reverted that: `AppendTest` requires the `identity_conflict` of 0.1.0, and that answer is final only if its time is recorded. Rewriting the segment's one live record would solve it. |
| A read of an event also uses the read's time. Between a jump and its time step, a retained event can be absent. | Since fixed: a read whose time is a jump ahead uses log time (`TimeStepTest`). |
| A segment of first answers takes its age from the checkpoint's log time. After log time is set back, it can be dropped early by that much. | Found by reading. The retry is still a duplicate, without aggregates. |
| `TableClock.computeCompletionTime` does not end for a negative time. | Only a mistake in my test produced one. |

## Suspicions that the code refuted

- A newer version of an event is dropped before an older one: both have expired by then, since a reused id needs a later time than every conflict.
- A shortened retention drops events that a window replays: the checkpoint lowers the expiry to the window's cutoff.
- An outcome that is decided during a feed read's lookup counts as expired: the read takes recent records again before it answers.
- A changed default alters a replayed sum: the default of an event's field cannot change.
- Deletion truncates a file that a snapshot links: it truncates only files with one link, and appends never touch committed bytes.
- A lookup misses both copies of relocated key state: it is repeated if a relocation has overlapped it.

## Tests that were changed

| Change | Verdict |
|---|---|
| The fault suite's rollback, `e75d1a79` | As strict. It leaves out only versions whose text no rollback reproduces. |
| The trigger of `kill-during-checkpoint` | Weaker, since a merge's index file also triggered it. It now needs an uncommitted segment or window file. The fault was not run afterwards. |
| `DecisionPropertyTest` | Stricter: it models shared latches and the expiry of outcomes. |
| `CheckpointTest` | The same assertions, on a schema that still has window inputs. |
| `ScrubTest` | Weaker, since it damages an index file in place of a record file. `PartitionStoreTest` now scrubs each kind of file. |
| `DecisionRulesTest` | The loading of fields had left the measured allocation. Restored. |
| `SegmentExpiryTest`, for the purge tests | Lacked expired keys in the filters, a shortened retention and a close during background work. Added. |
| `PendingNoticesTest`, for `SecondaryFreshnessTest` | Has every old case. Its case of data loss resets the source by hand, so no unit test covers that call in `DeltaSubscriber`. |
| `DeltaStreamTest` | As strict for the receiver. **No unit test covers the expiry of a subscription any more.** |
| Window tests | Stricter for answers. Events of one key and millisecond are no longer merged, so that bound on memory became one of 12 bytes per event. |

## Replay in the simulator

The simulator's main stream has tables, so it uses window inputs. Its streams `limits` and `sessions` are replayed from events, but neither corrects an event, and
the window of `limits` is an hour. That was too little for the path of the default schema. `StoredStateTest` adds corrections, expiry, changes of retention and of
path, and time steps. It has one replica and no faults during a checkpoint.
