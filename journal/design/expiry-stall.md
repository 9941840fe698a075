# The disk stall after expiry starts

At 1,000,000 authorizations/s with a retention of 5 minutes, an independent fsync rose from 3 ms to 15 to 79 ms, 345 s into two runs of three. Three things begin in those seconds:

| Time | Event | Load |
|---|---|---|
| 300 s and 327 s | The first window files and segments expire | Discards, at the rate at which files are written |
| 345 s | The segment after that one starts a new dictionary, and the old one left memory | A refund of an older charge took up to 4.7 reads instead of 2 |
| 350 s | A tenth of the index entries are dead | Every replica rewrote its largest run, and again with each further tenth |

Free space was not the cause. After 350 s the nodes discarded 250 MiB/s, which took 35% of the device's time, and an fsync took up to 290 ms.

## Changes

| Change | Result at 1,000,000/s |
|---|---|
| New checkpoint files overwrite obsolete ones (`SpareFiles`) | Discards after the first expiry: 5 to 28 MB/s |
| The expiring dictionary stays in memory while it fits | Reads stay at about 11,000/s when it is replaced |
| A run is rewritten at one dead entry per two live ones | No rewrites at the first expiry. In an earlier trial, 0.3 to 0.4 µs and 6 B less |
| Each partition keeps the random size of its first checkpoint for 8 checkpoints | Partitions no longer merge in the same seconds. Not measured alone |

These are from one run with a window and a retention of 150 s, on a host with up to 25% steal time, and the earlier figures from one with 300 s. The runs did not alternate.
The third change costs disk space and filter memory, so it applies only while all filters fit.

## What remains

That run still missed the limit. For about 20 s at a time, the disk's writes fell from 12,000/s to 1,500/s, and the median fsync was 20 to 50 ms.
A C program that wrote 405 MB/s at a constant rate and deleted nothing had stalls of 35, 12 and 19 ms between its seconds 47 and 52, against 1 to 5 ms otherwise.
So a disk that three replicas share breaks the limit at this rate without Velocity, probably when its host writes its cache back. Smoother pacing cannot beat a constant rate, and was not built.

A second program had the nodes' pattern: three threads that each overwrite a ring of 700 MB with a synchronous write every 0.75 ms, at 65 MB/s, and three that write 70 MB/s in requests of 256 KiB. That is 135 B per event and replica.
It wrote new blocks for 80 s, and overwrote them for 80 s. Three of its 32 intervals of 5 s had a write of 34 to 43 ms, and spent 3 to 10% of their time in writes of over 8 ms. They began at 60, 95 and 130 s.
**The period is 35 s**, as when a host writes back a file 30 s after it became dirty, and checks every 5 s. Two of the three stalls came while blocks were overwritten, and the throughput never fell.
So the cause is no limit on operations or bursts that pacing could stay under. A cluster that ran directly afterwards wrote 128 B, and missed the limit throughout, with 4% of steal time.
