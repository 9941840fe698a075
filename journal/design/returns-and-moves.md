# Catching up beside live traffic

## Problem

A drain of three of six nodes made 54,000 authorizations late, and the return of a node 2% of a second. Cold code was the suspect.

## The timeline of a drain

A temporary build recorded each late authorization with its zone and partition, each iteration and log write of over 6 ms with a stack sample, and each deoptimization. Six nodes of 4 CPUs ran at 150,000/s, on a host with 1.8% of steal.

| From the command, s | Late | Who | What they waited for |
|---|---:|---|---|
| 1.3 to 2.4 | 39,534 | Four partitions, in all zones equally | Two remaining nodes ran 139 iterations of 6 to 19 ms of CPU time, nearly all in the apply of their learners. Log writes took 6 to 10 ms on all six nodes |
| 5.6 to 7.9 | 86,000 | All partitions | Log writes of 10 to 29 ms on all nodes at once, and the independent probe's too. The generator was up to 25 ms late |
| The moves onto three new nodes | No episode of over 2,100 | | |

So new nodes, which have warmed up and serve nobody yet, were not the problem. The shards that serve and catch up at once were. The second row also occurred before the drain, and is the host's.

## A budget in time

A replica that was far behind applied one byte for each 80 ns since its last poll, which was meant to be a quarter of the shard. Packed entries have half the bytes, and the shards were slower than assumed, so two learners took about as long as the
previous iteration. With the shard's other work, each iteration then made the next one longer.

One [budget per shard, by the clock](catch-up.md), has replaced it. The shard does not sleep during a catch-up, so the budget limits the delay of other requests, and not the rate.

That budget gave every lagging replica a quarter of the shard's other work. In an overload the lagging ones are two thirds of the voters, so they now get as much as the other work. This follows from the arithmetic, and was not measured.

## The rate of a catch-up

A follower took up to 32 MiB of entries ahead of its apply, as fast as the link and the disk allowed. After a restart of 30 s at 250,000/s, twelve replicas so received and synced about 300 MB in one burst, which the owners first read
from their disks. Meanwhile each commit needs both other nodes. In the drain above, the learners' log writes had 300 to 590 KiB and took 8 to 10 ms, and those of the other nodes 6 to 10 ms. The burst gains little, because applying it takes several seconds.

| Design | Verdict |
|---|---|
| A smaller window of entries in flight | [Tried before](failover.md#handover-and-return). It cannot keep up over a long round trip, and its rate grows with the partitions |
| A rate in bytes per second on the owner | Rejected on paper: it needs the rate of the traffic and of the apply |
| **The follower pauses the stream at 512 KiB of unapplied entries, while the owner commits without it** | Chosen. It needs no new message, and follows the speed of the apply |

If the third replica fails meanwhile, the follower sees the commits stop and resumes within 60 ms. It then has more of the log left to receive than before, which is the price.

## The wipe was the benchmark's

The row `wipe` had 34% late beside an fsync of 67 ms, while [a rebuild alone](catch-up.md) held the limit. The benchmark deleted the node's gigabytes on the disk that the two other nodes share, and [discards stall that disk](expiry-stall.md).
It now renames the directory, and deletes it outside the measured rows. That is no gain of the product.

## The delay of a failback

The delay doubled whenever two failbacks were less than eight delays apart, and that interval includes the delay itself. A node that failed every 22 s therefore soon waited 24 s each time, and 20 faults took up to 9 minutes.
It now doubles only if the preferred owner loses the partition within 9 s. With log-normal pauses of 0.5%, `ElectionRateBenchmark` had 209 changes of owner, against 198 before.
