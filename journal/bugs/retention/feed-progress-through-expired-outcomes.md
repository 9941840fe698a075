# Progress of the feed through expired outcomes

**Found** by an independent test of client histories, by reading; then shown by the test below, not on a cluster.

**Symptom.** One recent guarded append is followed by very many backdated ones, which expire first. A consumer passes them at 256 per request. If that takes longer than
its timeout, it starts again from its cursor, and makes no progress until the recent event has expired too.

**Cause.** A span holds the highest event time of the stream so far, so none covers the backdated events. A call that times out returns no cursor, and an empty page would mean the end of the feed.

**Fix.** Each replica remembers up to 256 ranges in which reads found only expired outcomes (`ExpiredOutcomeRanges`), and skips them in one request. A repeated call so
continues where the last one stopped, with clients of 0.2.0 too. The ranges are dropped if the expired time falls. Exact spans would have changed replicated state, and not helped outcomes that are stored already.

**Test.** `FeedExpiryTest.resumesTheSearchThroughExpiredOutcomesAfterAClientTimeout`: 36 requests before, at most 3 now.

**Cost.** The first calls at each replica can still time out, and a restart forgets the ranges.
