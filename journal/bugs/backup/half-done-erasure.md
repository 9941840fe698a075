# An interrupted erasure stayed half done

## How it showed

An independent test of windows killed the node that served erasures. 12 of 222 cards then read as `erased`, while a composite key still returned their amounts, and status was healthy.
A composite key that was added after an erasure answered for the card with a count of 0. And with one partition at its limit, a card of another stayed half erased, with `outcome_unknown` for every repetition.

## Cause

The client sent the tombstone to the other partitions, once, under the schema of that moment. Nothing recorded that the rest was missing. The other partitions also applied their own limit to it.

## Fix

From feature level 4 the tombstone is a delta; [the design](../../design/erasure-by-deltas.md) has the options. The owner also sends the tombstones that it had before, which finishes the interrupted erasures of 0.4.0 at `upgrade finalize`.
Below that level the client still sends them, and a partition takes those of others up to twice its limit.

The fix caused a bug, which an independent test found. An archive now has the command of an erasure only in the key's own partition, so a restore of an earlier cut served the composite keys until the restored owner had forwarded the tombstone, and did so for as long as its disk was short.
A restore now gives every partition the tombstones of such a stream (`RestoredErasuresTest.givesEveryPartitionTheArchivedErasureOfAStreamWithACompositeKey`), and status also notes a forwarding that has not begun.

## Test

`ErasureForwardingTest` and `ErasureLimitTest`.

## Cost

A delta type, a command and a checkpoint section of level 4. An erasure's answer no longer waits for the other partitions; their current reads wait instead.
