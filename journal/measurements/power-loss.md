# Power loss on real processes

## Problem

Durability through a power loss had been shown only in the simulator, whose disk is a model of what the code expects. A killed process keeps its page cache, so the fault suite
cannot show a missing fsync of a file or a directory.

## Options

| Option | Result |
|---|---|
| Separate machines that drop their page cache | Run once, [below](#separate-machines). Direct writes survive there, and no block is half written, so a missing flush of the log would not show |
| ext4's shutdown ioctl on a loop device | Not tried, for the same reason |
| **ext4 on a loop device over a FUSE file that keeps an undo log since the last flush** | Chosen (`power-loss/run`). The real file system, the real system calls, and writes that are torn at 512 bytes |

## Runs

Three nodes of one shard on a busy machine, 10% refunds, the generator's whole audit. The first run was of `5119d17b` or a few commits later, and the others of `99454199`.

| Seed | Rate | Power losses | Of all three nodes | Verified events | Refunds | Violations |
|---|---|---|---|---|---|---|
| 2 | 2,000/s for 280 s | 15 | 10 | 573,365 | 63,001 | 0 |
| 3 | 2,000/s for 280 s | 14 | 10 | 573,708 | 60,446 | 0 |
| 4 | 8,000/s for 280 s | 12 | 6 | 1,219,461 | 246,484 | 0 |
| 1, with `--ignore-flushes` | 2,000/s for 70 s | 2 | 2 | | | 361,327, of which 15,525 lost events |

A shorter run with seed 1 had no violation either. Most losses found 8 unflushed sectors, one block of the log, and some found several hundred.

Two mistakes of the script showed first. It cut the power before the generator had connected, so that run had no load. And the first control cut only one node after flushes
were ignored, which the other two repaired, so it passed.

## Separate machines

Three nodes of 4 virtual CPUs with 3 GB each ran `fbdf720b` at 50,000/s for 130 s, with 3% refunds. All three lost their unsynced writes three times, and started again without a warm-up.
The audit of 9.3 million events and 210,022 refunds found **no violation**. The machines kept their boot ids, so this shows the fsyncs, but not the rules after a reboot.

Service was poor: 82% of the authorizations were late, and one partition was silent for 36 s after the last loss. The hypervisor stole 37% of node 2's CPU time, and that node was still copying at the end. Whether that explains all of the gap was not traced.

## Not covered

The stores on the loop device are small, so none of those runs merged index files or filled a segment. No run had a move, a backup or a schema change.
