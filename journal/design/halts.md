# When a node halts, and when a partition refuses work

## Problem

Release 0.1.0 halted the process for any exception on any thread. That is safe, but one cause often reaches all three zones: a
diverged owner ended both correct followers, at every restart too. `EIO` on a window file was a crash loop that named no file. A full disk
blocked the command that would free it.

The rule is now that only a broken invariant or a failed log write halts a node.

## Every place that halted

The list comes from the callers of `FatalErrors`, the users of `NodeThreads`, whose handler halts, and the log's failure handler.

| Place | Cause | Verdict |
|---|---|---|
| `wal-writer` | A failed write or fsync | **Halts.** The group is in doubt. This includes a quota that the log itself reaches |
| `wal-segments` | An I/O error while recycling, trimming or measuring | Logged and repeated |
| `wal-reader` | An I/O error | Did not halt: the peer gets a checkpoint |
| Shard and metadata loops, their tasks, frames and disconnection listeners | An unchecked exception | **Halts.** A replica may be half changed. Malformed input only closes its connection |
| Apply | The digest differs from the owner's | Quarantine and a vote; see below |
| Lookups and backfill scans | Any I/O error | The request is refused retryably. Damage is repaired from a peer |
| Checkpoints | Any I/O error but a full disk | Repeated every second, as a status problem that names the file |
| Loading a fetched checkpoint | Any I/O error | Repeated; fetched again if it is damaged |
| Lookup, checkpoint, fetch and purge threads | An unchecked exception | **Halts.** They read the replica's memory, so it is a broken invariant |
| Purges, sends, backups, the scrub | An I/O error | Had been changed before |
| Deleting a replica that has moved | An I/O error | Logged and repeated every second |
| Periodic tasks: free space, addresses, certificates, credentials, the audit log, metrics, pinning, the peer monitor | Any exception, such as a failed `statfs` | Logged and repeated (`PeriodicTask`) |
| A handshake | An unchecked exception | The connection is refused |
| The planner, for an operator's command | An unchecked exception | The command is refused |
| The planner, for its own steps | An unchecked exception | **Halts.** The committed map breaks an invariant |
| Any thread | An `Error`, such as a lack of heap | **Halts** |
| The start | `EIO` on a partition's files, the metadata or an identity file; a log segment that cannot be opened or synced | Treated as a wrong checksum: copied from a peer, or from the other identity file |
| The start | `EACCES`, `EMFILE`, `EROFS`, a newer format | The start fails and changes nothing |

## One classifier

There were three string tests, in the scrub, the record store and `DiskFullException`. `IoErrorKind` replaces them. A device error writes no
`damaged` marker: the next start would discard files that may be intact, and a replica that starts empty needs both other zones.

`EDQUOT` was already classified as a full disk, so the classifier was not why checkpoints stopped until a restart. RocksDB keeps a background
error, and refuses all later writes. The store now reopens the database after a failed ingestion, and read-only if that fails too, so lookups
continue. `StoreFailureTest` produces this with a file size limit; no real quota was run.

The retry moved from the checkpoint pool into `Checkpointer`. Two failing partitions used to occupy both threads, and a failing checkpoint kept
a repair or a removal from starting. A follower whose checkpoints fail stops applying at four checkpoints' worth of change, which bounds its memory.

## Diverged replicas

A mismatch with the digest in the log does not say which side is wrong.

| Option | Why not |
|---|---|
| The follower rebuilds from the owner | A diverged owner overwrites both correct replicas |
| Stop the replica in the replication layer | With two replicas stopped, a lagging third can never catch up and decide |
| Votes in the log | A diverged owner would have to log the votes against it, and the log format would change |
| **Replicas exchange samples; the quarantine is in the engine** | Chosen. A quarantined replica replicates and votes, and the repair is the one for a damaged checkpoint |

Limits: a divergence is found at the next digest command, up to 5 s later, and answers until then can be wrong. No marker is stored: after a restart
the replica finds the mismatch in its log, or in its peers' next samples, which come every 250 ms. The digest covers the inputs of windows, not
their tables.

The first version counted every vote. The restart test showed that a lagging third replica copies a checkpoint, and so could confirm a diverged
source and have the correct replica overwritten. A copy now has no vote until both peers agree with it, or its node restarts, which is the operator's
way to decide. That flag is not stored, so an unplanned restart of that node decides too.

## Reserves

In `reproduce_schema_change_when_exhausted.py disk`, `schema show` and `schema apply` failed with `no_quorum`, and 7 to 12 MiB were left of a 32 MiB
reserve. The first guess was the metadata file. The cause was that a shortage stopped deltas, and the progress report waits for them like any read of
a secondary key, so merchant reads failed too.

- Deltas may use half of the base reserve, and an eighth above the memory budget. The progress report does not wait for them in a shortage.
- The reserve includes the largest partition, since a purge writes a copy of it. A failed purge is repeated after 20 times its duration, not after 10 minutes.
- With only that, the reproducer passed, but checkpoints took the free space down to 1 to 11 MiB and failed, and a purge starts only after one succeeds.
  Changes that are not yet checkpointed now count as used, estimated as the smaller of the native memory and the log. The next run stopped with 94 MiB free, and merchant reads were answered.
- The metadata file has a reserve file of its own, for a disk that another program fills.
- Key filters stop growing at half of the budget, and overfill their last stage. This needs no new format. With a budget of 48 MiB and 600 MiB of state, an idle
  node held 30 MiB and accepted 100 of 100 appends.

What remains for a new record store: a purge that needs no copy, so that the reserve need not grow with a partition; a filter that can shrink, because
one that was written under a larger budget or share is loaded whole; and lookups that stay cheap beyond the filter's limit, which was not measured.

## States in which a partition refuses work

| State | Status problem | Alert | Remedy, and what runs it |
|---|---|---|---|
| No majority | `no owner` | `VelocityPartitionWithoutOwner` | Start a zone; the simulator |
| Unverifiable or lost disks | `waiting for nodes`, `a majority of replicas` | The same | `accept-data-loss`; `AcceptedDataLossTest` |
| Disk reserve | `refuses writes` | `VelocityPartitionRefusesWrites` (new) | Free space, `DiskFailureTest`; a shorter retention |
| Memory budget | `refuses writes` | The same | Expiry; `ResourceShortageTest` |
| Full outbox | `refuses writes` | The same, and `VelocityOutboxStuck` | Repair the destination |
| Overload | `refuses writes` | The same | Less load; `OverloadTest` |
| Failing checkpoints, lookups or purges | `cannot ...` (new) | `VelocityReplicaProblem` | Remove the cause; `StorageFailureTest` |
| Damaged files | `the checkpoint is damaged` | `VelocityReplicaDamaged` | Automatic; `ScrubTest`, `StorageFailureTest` |
| Divergence | `quarantined` (new) | `VelocityReplicasDiverged` (new) | Automatic, or start the third zone; `DivergenceTest` |
| Clocks | `clocks disagree`, `log time` | `VelocityReplicaProblem`, `VelocityClockSkew` | Correct the clocks; `ClockScenariosTest` |
| A restore that is not accepted | `decisions are refused` | `VelocityReplicaProblem` | `restore accept`; `BackupRestoreTest` |

Decisions that read an incomplete aggregate after `schema apply --allow-refusals` are refused with no status problem; `schema show` lists the aggregate.
