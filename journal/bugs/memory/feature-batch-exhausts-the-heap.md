# One batch with a feature set ended nodes with OutOfMemoryError

**Found** by an independent test of the limits.

**Symptom.** A merchant had 64 `last` aggregates of a string of 16,000 characters. One batch of 10,000 small appends with `?features=` ended a node with the default heap.

**Cause.** A query has 30 bytes, and its reply had 1 MB. The replying shard wrote all replies in one iteration, and the calling shard kept them until the events had committed. No budget counted either.

**Fix.** Both count the actual bytes. The first 4 KiB of a call or a reply are free, so a caller with large values takes no key from others with small ones. Beyond the bounds a key is `missing`, which a caller must handle anyway.

| Option | Result |
|---|---|
| Reserve the largest possible size from the schema | Rejected for secondary keys. One `last` of a country would reserve 16 KiB per call, and refuse keys of 200 bytes. |
| Charge the reads' `RecordBudget` | Rejected. Its 32 MiB exceed the backlog at which a connection drops answers, which would hit other callers of the HTTP gateway. |

**Elsewhere.** The budget of writes counted the strings of the primary key's aggregates, but not those of local keys in a feature set, which a partition also keeps for retries. It now counts both.

**Test.** `RequestMemoryTest.answersABatchWhoseSecondaryFeaturesHaveGigabytes`, on a node with 384 MiB of heap. The part for local keys has no test of its own.

**Cost.** An append with a feature set reserves 16 KiB of a shard's 32 MiB for each string aggregate of a local key, so with one of them 2,048 such appends per shard are in flight before further ones wait. Its effect on the scorer's rate was not measured.
