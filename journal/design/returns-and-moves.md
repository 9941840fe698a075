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

## After these changes

One run per row, with the tracing build, without a preload, and with one fault of each kind. Only the run with refunds had a punctual generator. No request failed, and no answer was wrong.

| Run | Fault | Gap, ms | Late; worst second | What they waited for |
|---|---|---:|---|---|
| 250,000/s with ten times the refunds, 0.06% steal | Pause; zone cut | 33; 30 | 3,087; 3,623 | The timeout. From the first suspicion to the last new owner took 6 to 7 ms |
| 250,000/s, 1.9% steal | Pause; zone cut; link slower by 100 ms | 42; 34; 53 | 5,846; 7,735; 4,979 | With the slow link, two partitions took 14 ms from the election to their first proposal |
| | Slow CPU; planned stop | 12; 15 | 390; 295 | |
| | Return | 18 | 6,659; 1.4% | Half came in 31 ms on all partitions, with no long iteration or log write. The cause is unknown |
| | Wipe; its rebuild | 10; 157 | 70; 2 million | Nothing for the first 17 s of the rebuild. Then log writes took 15 to 52 ms, and the host stole up to 27% for 10 s |
| | A pause of 200 ms and a one-way cut, 4 and 5 s after that | 206; 329 | 19,772; 21,199 | The noise had raised the timeouts to 240 to 520 ms |
| | Pauses of 1% for 15 s | 20 | No election | A pause of 19 ms gave round trips of 21.6 to 22.4 ms |
| Six nodes at 150,000/s, 0.13% steal | Drain | 43 | 31,201; 19% | The catch-ups and handovers made about 2,000 late. The other 29,000 met log writes of 11 to 34 ms on all nodes for 0.3 s, 0.9 s after the last traced move. Deleting the old replicas on the shared disk is the suspect |
| | Growth | 15 | 5,866; 2.7% | 4,113 were in one zone whose generator was 55 ms late, 23 s before a new node served |

So the long iterations of a drain are gone, and the rows for returns, rebuilds and resizes are still missed. What stands in the way is the shared disk, and a timeout that stays raised for about 16 s after a noisy period.

## The drain was the benchmark's too

The stall of all log writes came 0.9 s after the last move. A node deletes its old replicas in paced steps, but the benchmark then removed the three drained nodes, and deleted their whole data directories on the shared disk at once.
It now renames them, as for a wipe. That is no gain of the product.

In one run of six nodes of 4 CPUs at 150,000/s, the drain then had a gap of 22 ms and 2,488 late, with 1.0% in the worst second. The growth had 21 ms, 11,387 and 3.0%, but the generator was late, on 5 CPUs that it shared with its compiler.
Nodes of 3 CPUs leave it more, but missed the limit at that rate before the first move. They had 14.8% and 6.0%. So the row for growth is still not shown.
