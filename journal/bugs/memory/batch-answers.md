# Concurrent batch reads ended a node with `OutOfMemoryError`

## How it showed

Independent tests of operations and of inputs read 10,000 events of 15 KB in each of 12 to 48 concurrent batches, all within the documented limits. The node exited, also with a heap of 3 GiB.
Before that, nodes closed the gateway's connections because too many responses were unread.

## Cause

A batch started all its reads at once, and kept every answer until the last. The node's budget counted a response only after it was encoded.

## Fix

- Each answer is charged to the budget when it arrives (`ResultCharge`). At the limit the batch drops what it has, and ends with `overloaded`, or with `outcome_unknown` if it appends.
- `ReadWindow` starts 64 reads, and then keeps about 1 MiB of answers in transit, judged by the largest so far, and at most 2,048 reads. All share the request's timeout.

Batches of appends have the same charge, because `first`, `last` and `include` can make their answers large. They still start at once.

## Tests

`BatchTest` has three new cases. They use the new interface, and so were not run before the fix; the finder's script showed the defect on real nodes.

## Cost

A batch of more than 64 reads takes several round trips instead of one: about 7 for 10,000 small reads. Each answer of a batch is measured once. The Java client's path is unchanged.
