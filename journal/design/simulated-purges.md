# Erasures and purges in the simulator

## Problem

Release 0.4.0 lost confirmed records in [a catch-up after two purges](../bugs/replication/catch-up-after-two-purges.md) and [after an erased newest event](../bugs/replication/catch-up-after-an-erased-newest-event.md).
Tests of real processes found both. No random run of the simulator erased a key, completed a purge, listed events or reused a file, and none read an outcome, a binding or key state by its key.

## The checker

| Option | Result |
|---|---|
| Erase the cards of the existing workload | Not built. Its model takes each charge's position from a final read, which an erased card refuses. Every check would have had to allow for that |
| Decode the replicas' logs to learn what took effect | Not built. The checker would share code with the processor |
| **A stream of its own, with ranges (chosen)** | The model comes from the answers to writes. A write that an erasure has left unknown widens the ranges of its own card and merchant, and all others stay one value |

The first model took `erased` to mean that the attempt had no effect. One seed in 1,758 failed: a follower had forwarded a charge, lost its answer, and sent it again after the erasure. The table of errors allows that, so the model was wrong.
It still requires no effect of an attempt that was sent after the erasure was answered.

## Reaching a purge

| Obstacle | Decision |
|---|---|
| A purge begins 10 s after an erasure | A run of 24 s. The constant protects against late batches, so it stays as it is in production |
| It waits for the exact windows | These runs write only to streams with windows below 1 s |
| No purge ended even then | The allowed lateness of a hard limit on one hour, 225 s, holds back the window files of all streams, also if that stream is empty. These runs shorten those windows |
| Only files of 1 MiB are reused | An option of the store, which only the simulator lowers |
| Spare files and those of failed transfers expire by the real clock | The last phase deletes them, or restarts the node |
| A replaced store stays until it is reconciled | The simulator runs the real reconciliation |
| A new lifetime sum of a merchant never completes after an erasure | That is documented. The simulated schema change replaces the count with it |

Such a run takes about 2 s of CPU time, and an ordinary one 0.4 s, on a busy machine. So ordinary runs have erasures, listings and reused files, and purges are an option.

## Does it find the bugs?

Both commits with the fixes, `61eae30f` and `a65cb6eb`, were reverted in a copy.

| Workload | Seeds | Failures with a missing record |
|---|---|---|
| Records of about 50 bytes. The charges end at a random time | 150 | 1, a binding. Its cause was not isolated |
| Notes of up to 1 KB. The charges end when an outage begins (chosen) | 393 | 3, in four minutes on three threads |

Both bugs need a block boundary among the missed records, which larger records give more cheaply than more requests. Each fix alone was then added to the copy:

| Seed | Violation | With the fix of the purge | With the fix of the sort key of updates |
|---|---|---|---|
| 114 | An outcome is missing | Passes | Fails |
| 280 | An idempotency key is bound twice | Passes | Fails |
| 310 | A listed event is wrong | Fails | Passes |

A seed replays only on the commit that produced it. At these rates the six seeds of the default tests would miss both bugs, so a change of the store needs a sweep of about a thousand.

Two more defects were put into a copy together, for 169 seeds:

| Defect | Result |
|---|---|
| The fix of [a listing during a purge](../bugs/storage/listing-during-a-purge.md) is reverted | 12 seeds list too few events |
| An open segment may reuse a file that a purge has freed | Not found. The files are searched only at the end, when later appends have overwritten the rest |

With reused files, the runs of the store alone found [a new bug](../bugs/storage/file-of-a-failed-checkpoint.md).

## Sweeps

Four CPUs of a busy machine ran about 8 seeds a second, so the aim of 50,000 new seeds was not reached. Of every 49 seeds, 3 had purges, and 8 had moves, schema changes or both.

| Code | First seed | Seeds | With purges | Failures |
|---|---|---|---|---|
| `653223cf`, before its last rebase | 2,000,000 | 10,095 | 618 | 0 |
| `bfd4dc1a` | 3,000,000 | 9,725 | 595 | 0 |
| The store alone, with the fix of `bfd4dc1a` | 20,000 | 2,444 | 1,222 | 0 |
