# The heap of stored records and answers

**Found** by an independent test of the core.

**Symptom.** Sixteen `first` and `last` aggregates return one string of 15 KB. One retried batch of 5,000 small appends with `exclude_current` ended two or three nodes with `OutOfMemoryError`.

**Cause.** Admission weighed a request by its own bytes. Each retry then loaded a first answer of 240 KB, and copied it into the log and into its answer.

**Fix.** Work waits until its bytes are admitted.
- Each shard has a `RecordBudget` of 32 MiB for writes. From its lookup until it is applied, a write counts its stored records and the largest strings that its answer can have. A record on disk counts an
  estimate until it is read. Every partition may hold 128 KiB regardless, so one that cannot commit stops no other.
- Reads that look records up on disk have a second budget, and a replica answers 256 KiB of reads per poll, so that the limits on unsent responses apply in between.
- The partitions share 8 MiB for one page of the outcome feed, where each had 1 MiB. The HTTP gateway reads one page at a time per 128 MiB of heap (`FeedCallLimiter`).

**Tests.** `LargeAnswersTest` had 72 MB of answers in one poll before, for appends and for reads. `FeedExpiryTest.dividesTheBytesOfAPageAmongThePartitions` failed before too. `RecordLookupsTest` and
`FeedCallLimiterTest` test the new classes.

**Cost.** A shard has at most 1,024 records of writes, and as many of reads, in disk lookups at once. With one string aggregate in the primary key it has at most 2,048 appends between lookup and commit. Throughput was not measured.
A feed request over HTTP can wait for its timeout before it starts.

**Run.** With the fix, one run of the original case on real nodes ended no node. The batch, whose answers have 1.2 GB, got `outcome_unknown`.
