# The fault suite

The simulator replaces the disk, the sockets and the threads. The suite has to cover those: real files, RocksDB, the marker,
TCP's timers and process start-up. All figures are from 16 vCPUs of a virtual machine that other work kept at a load average
of 15 to 100, so they show correctness and orders of magnitude, not latency.

## One fault at a time

Each fault is followed by a wait until every replica is verified and current. That keeps the run inside the fault model (one
disk at a time) and attributes gaps and late requests to one fault. Overlapping faults are left to the simulator, apart from
the kills during a checkpoint or a transfer.

The first version also waited for even ownership after each fault. The waits grew to 17, 29 and 54 s, and seed 1 failed when
partition 0 had not returned after 168 s. The cause was in the product: the delay before a return doubled up to 192 s, and any
lag of 100 ms restarted it. A node would have carried twice its share for minutes to avoid a handover gap of about 40 ms. The
delay now stops at 24 s. The suite then required even ownership only once, at the end, which raised the faults in 200 s from 10 to 20.

Seed 1 passed with that change, in 200 s and 23 faults. But that had loosened the check, so it was restored: ownership must be even
after each fault, within the recovery timeout ([results](failover.md#even-ownership-after-each-fault)).

## Operations during faults

Several wrong answers of 0.1.0 needed an operator's change and a fault together, and the suite drew only node replacements. It now starts up to three operations
before each fault: one on the nodes, one on the schema and one backup. Faults still do not overlap with each other.

| Question | Options | Choice |
|---|---|---|
| How does an operation run beside a fault? | A second thread would share the supervisor and the probe. Library calls would skip the commands' own retries and error codes. | Real `velocity` processes. The suite stays on one thread, and checks the result after the recovery |
| How is an added aggregate checked? | A model of schema versions and backfill progress would repeat the engine. An identical declaration shares the old state, and checks nothing. | A copy with a filter that accepts every event. It must equal its original in the same answer unless it is marked incomplete, and never exceed it |
| How is a restore checked? | After the run, its windows may be empty. A comparison with the live cluster has no common position. | At once, against the history. The kept writes must be a prefix of each partition that reaches `cut_time`. They start a second history, the lost ones are repeated, and the ordinary audit runs on it |
| What is exact after accepted data loss? | Secondary keys may still count lost events, so they have no model. | The prefix. `lost-backfill` loses no event, so it gets the whole audit |

Three first attempts were wrong.

- **Faults missed the moves.** The suite waited until a new node served, and by then a few megabytes had moved. It now waits only until the node answers.
- **The audit reported lost refunds in partitions that had lost nothing** (seeds 102 to 104). It looked outcomes up by idempotency key, which reads the key's binding
  first, and another partition had lost that. The feed has them, so the audit now reads the feed, and requires lookups to agree with it only after a restore. The manual lacked this consequence.
- **The probes of error promises had nothing to probe.** They need a key that was added on an older field, and a dropped decision. The drawn schemas now have both.

Seed 106 found a fault of the product. When a zone failed during a replacement, the owners reported the move's progress as a problem, and so did not count as current.
`node safe-to-stop` uses the same test, so it would have refused to stop even the dead target.

### Runs

These ran at 500 to 3,000 authorizations/s, in the zone lab, at load averages of up to 150. Together they had 113 faults, among them 23 accepted losses, and 179 operations,
among them 14 restores. Of the operations, 20 had ended before their fault. A fault with its operations takes about half a minute, so this is a small sample.

| Nodes | Seeds | Faults | Result |
|---|---|---|---|
| 3 | 101, 107, 109, 116 | 36 | Passed |
| 6 | 105, 108, 110, 115 | 44 | Passed |
| 6, accepted losses only | 1, 111, 112 | 9 | Passed |
| 3 and 6 | 102, 103, 104 | 22 | No violation until the audit's own mistake with lookups ended them |
| 6 | 106 | 2 | The owners that did not count as current |

### Defects put back

Each was put back alone, and run with seed 1 at 500 authorizations/s.

| Defect | Options | What caught it, and when |
|---|---|---|
| An included key fails a stored append | `--faults pause --operations schema-backfill` | One `REFUSED_WRITE_APPLIED`, in the first audit after two schema changes (a run of 40 s) |
| A dropped decision binds its key | The same | The same |
| Epoch 0 is new | `--nodes 6 --faults empty-replica-set` | The first fault: the cluster resumed without accepted data loss |
| No detection of a damaged backfill | `--nodes 6 --faults lost-backfill` | The first fault: 2,630 `WRONG_ADDED_AGGREGATE`, such as a complete count of 61 beside 153 |
| A retry with `exclude_current` has the current values | `--faults pause` | 501 `REPLAY_MISMATCH` and 501 `WRONG_AGGREGATES` in a run of 5 s |

The suite missed a conflict that is not final until it [added a retention](error-promises.md#the-checkers). The runs with
[clock and token defects](log-time.md) and with [paired disk faults](disk-verification.md#what-010-got-wrong) are recorded with those fixes.

## Making the faults hit

| Problem | Choice |
|---|---|
| An owner keeps 8 MiB of applied entries in memory, so early in a run it could rebuild a wiped node without a transfer | Checkpoint first; the first `kill-during-transfer` also kills the peers if no transfer has happened. Transfers are counted from the logs |
| A small checkpoint takes milliseconds | Poll for its file every millisecond, pause the node, check that the file is still there, then kill |
| A flipped bit in a record block stays unnoticed until it is read, so the next disk fault would be a second damaged disk | Flip a bit in each block of a file whose partition the node prefers to own; undo it if the node has not replaced the file within seconds |
| A copy of a data directory is as large as the data | Hard links for record, window and filter files; the snapshot lives for one fault |

The third row is a limit of the product: nothing scrubs record files in the background.

## Results

| Seed | Rate | Duration | Faults | Transfers | Violations |
|---|---|---|---|---|---|
| 2 | 20,000/s | 200 s | 20 | 13 | 0 |
| 3 | 20,000/s | 150 s | 14 | 7 | 0 |
| 4 | 20,000/s | 240 s | 12 | 12 | 0 |
| 5, disk faults only | 3,000/s | 300 s | 19 | 22 | 0 |
| 6 | 20,000/s | 240 s | 19 | 13 | 0 |

A separate sweep flipped single bits in RocksDB's files: all 128 of `CURRENT`, 158 in its manifest and 103 in a table. Each one
reset the partition or failed a lookup as damage; none gave a wrong record or a start that fails for ever.

In the scripted scenarios, at a 2 ms round trip: refunds sent to a paused owner were answered by its successor after 286 ms; an
append from a cut-off zone was acknowledged elsewhere after 218 ms; 100 unpinned token reads from a zone 2 s behind took 3.0 ms at
the median and 9.9 ms at most. A node drops a peer connection that is unacknowledged for 1 s, so such a zone is in effect cut off.

After 4.5 million events a node held about 78 bytes of records and filters per event, and 42 of window inputs. That extrapolates
to 50 to 55 GB for three nodes after 30 minutes at 100,000/s.

## Thirty minutes at 100,000/s

`bin/velocity fault-test --rate 100000 --duration 30m --seed 20270107 --cpus-per-node 5` at commit `3d07467`, with builds and tests
running on ten other CPUs and on the same disk: 180 million authorizations, 85 faults of all 19 kinds, 124 checkpoint transfers,
108,091 unknown outcomes resolved, **0 violations**, and at most 39,360 MiB on disk. It was the only long run.

| Fault on a node that owned partitions | Longest gap of a partition, ms |
|---|---|
| Graceful restart | 17, 19, 19, 43, 94 |
| Kill | 196, 277, 377 |
| Pause | 270, 273, 347 |
| Zone cut | 247, 252, 302, 340, 486, 909 |
| Kill of all nodes, including their restart | 6,882 (empty), 15,071, 17,743, 17,004 |

A kill costs as much as a pause here, against 60 to 120 ms on small nodes. Our guess is that the kernel closes a dead process's
sockets only after it has freed its memory, so the election timeout comes first. The 909 ms gap is over the 500 ms limit and
unexplained. Rebuilding a wiped node took 10 s at the start and 92 s at the end, at the transfer pace of 128 MiB/s.

## `status` with live nodes unreachable

This was seen once on a full disk, with the reason `null`. Twenty-six `status` calls against three nodes on a full tmpfs did not
reproduce it. The code allowed both symptoms: one failed connection attempt ended the request, and an exception without a message
was printed as `null`. It now takes three failures in a row, and the exception's class is named.

## Twelve seeds with operations

`fault-test --loopback --rate 3000 --duration 150s --shards 1` at `264cad4a`, with seeds 716 to 727, each on its own 8-core machine; even seeds had three nodes and odd ones six.
They completed 90 faults and 111 operations. No run printed a violation, but only those that passed finished their audits.

| Seeds | Result |
|---|---|
| 717, 721, 723, 724 | Passed |
| 716, 719, 722, 725, 727 | Killed by a 10-minute limit on the command, which was too short: an operation extends its fault. Three printed a failure while they were being killed. They count neither way |
| 718 | **Failed, and fixed.** SIGTERM reached a node that was connected to its peers, but had not finished its start, and so had no shutdown hook. `ServerStopTest` covers a stop during the start; the seed was not repeated |
| 720, 726 | **Failed, and [fixed later](metadata-loss.md).** After `lost-backfill` and a later restart, the suite's client refused the nodes, because their schema had its version with other names |

The cause of the last row was found by reading. The loss took a schema version from the metadata group, the suite then applied a different schema, and that got the
same version and revision numbers. Clients and partitions adopt only higher numbers. A client that is still connected therefore keeps the lost names, and a partition
that has applied the lost revision would keep it too.

Letting the client adopt the other names was rejected: requests in flight carry ids of the lost version, and partitions would still differ. The numbers must skip
the lost ones, as epochs do. A version is an index into the metadata's list of schemas, so that needs a change of the format and a count of losses in the metadata.
The same count would keep a [repeated loss](../measurements/review-of-fixes.md) from reusing a timeline.
