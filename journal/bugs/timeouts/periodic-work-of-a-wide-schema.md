# A wide schema stalled every shard

Independent tests of the computed state and of limits raised the median append from about 10 ms to hundreds, with a pending version of 640 `stddev`, and with 20 empty streams of 64 each.

**Cause.** Every 100 ms, each replica computed its readiness from scratch, in two loops that were quadratic in the columns of a key. Every entry, sweep and scrape of the metrics also visited every key name or column.

**Fix.** `ReadinessTracker` examines the columns only after a change of the schema, a clock or a damage mark, and then waits at the first incomplete key. The stores of a replica share their log time.
Sweeps and the check for full tables visit 16 key names at a time, and only the trees that exist. A scrape measures about 512 aggregates of each replica, and repeats the last figures of the others.

**Test.** `PeriodicWorkTest`.

**Cost.** With more than 16 key names, expired state is freed a little later. With more than 512 aggregates, their memory metrics are several scrapes old.
A checkpoint's metadata still has a few bytes for each column, which the shard writes, and a scrape still lists every aggregate.
