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
