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
