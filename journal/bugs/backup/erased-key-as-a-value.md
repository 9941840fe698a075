# Another key's `first` or `last` answered with an erased key

The review of the known limits of 0.4.0 listed this: after a card was erased, a merchant's `last` of the card field still returned it.

**Cause.** Only composite keys made the other partitions learn of an erasure, and no read compared a value with the tombstones.

**Fix.** A secondary key's `first` or `last` of the primary key's field also makes the stream [forward its tombstones](../../design/erasure-by-deltas.md). A read answers null for an erased value. The previous value is not stored, so it cannot take its place.
Counts and sums stay. Only reads change, so replicas of different releases keep equal state.

**Test.** `ErasureForwardingTest.hidesTheFirstAndLastValuesOfOtherKeysThatAreTheErasedKey`.

**Cost.** Such a stream's limit of 100,000 erasures is per cluster instead of per partition. The value stays in memory and in the window files until it is replaced or expires.
