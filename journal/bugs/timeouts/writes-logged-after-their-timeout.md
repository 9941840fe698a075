# A write was logged after its caller had given up

## How it showed

A fault test of the previous release saw it, and an independent test of replication reproduced it. A node was paused, the caller timed out and reversed the charge through another node, and the reversal was declined with
`event_not_found`. The node then resumed and stored the charge, 18 times of 20.

## Cause

A timeout counted from the moment at which a node read the request. Time in a socket buffer did not count, at the HTTP gateway, at a shard, and again at the owner of a forwarded write.

## Fix

Each of these now subtracts the time for which the request may have waited, and refuses a write with `overloaded` if nothing remains.

| Wait | Measure |
|---|---|
| A shard is paused | How late its poll is (`PauseDetector`) |
| The process is paused, for HTTP and for requests that the node routes | The same, on a thread of its own (`ProcessPauses`) |
| The link from a follower stalls | The age of the last clock request that the follower has answered |

A pause of less than 50 ms is ignored. A longer one is subtracted for a quarter of its length after its end, at most 500 ms, in which the sockets are read.

`LateWriteTest` and `PauseDetectorTest` show it. The run over HTTP that showed the bug now stores 0 of 20.

## Cost and limits

A write that arrives just after a pause is refused too if its timeout is shorter than the pause; it can be retried. No format changes.
A delay between the caller and the node cannot be measured without a deadline in the request. `outcome_unknown` therefore still means that the write may take effect later, and a caller settles an append by repeating it before reversing it.
