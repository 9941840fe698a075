# Encoding segments

At 1,000,000 authorizations/s, checkpoints took 2.3 to 2.9 µs on three nodes, of which the rows and dictionaries took three quarters.
`SegmentBenchmark` ran the old and the new classes at the same time, on 8 million events of `peak.yaml`, on a loaded machine. The files are identical.

| Change | Old ns | New ns |
|---|---:|---:|
| `PlainEventRows` parses plain events into one table, and texts with one header are encoded in one loop | 744 | 661 |
| Also: predictable branches for one-byte integers and UUIDs, and the prefetched dictionary entry is tried first | 651 | 502 |

Wrong guess: the lists of the columns were the cost. A parser without branches was still slow, because each integer's length waited for the one before it.
