# One caller's erasures stopped those of another stream, and stalled appends

## How it showed

In an independent test of security, 100,000 erasures in a sandbox stream made the first erasure of `transactions` fail for good. In one of limits, 4,000 concurrent erasures beside 88,000 earlier ones made appends of other keys time out after 2 s.

## Cause

The limit counted the tombstones of all streams. Each erasure copied the whole list, its index and its filter, on the shard of every replica, and the owner rebuilt its list of pending ones after each entry.

## Fix

The limit is per stream. Successive `Tombstones` share an append-only `TombstoneTable`, and each knows how many entries are its own, so a checkpoint or a purge on another thread still has a fixed set. The owner drops its pending list when the last of it is applied.

## Test

`ErasureLimitTest.limitsEachStreamAloneAndStillTakesTheTombstonesOfAnotherPartition`, and `TombstonesTest.addsAnEntryWithoutCopyingTheOthersOrChangingAnEarlierInstance`, which bounds the allocated bytes.

## Cost

A partition's tombstones can now reach 5 MB in each checkpoint for every stream that uses its whole limit.
