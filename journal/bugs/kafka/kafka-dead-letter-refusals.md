# A compacted dead-letter topic stopped the connector at every start

**Found by** an independent test that followed up other tests' leads; the blocking sends by a review of the assumptions about libraries.

**Cause.** The substitute of an oversized record has no key, which a compacted topic refuses. So does the copy of a record without a key, and Kafka then fails the other
letters of that batch too. Separately, a `send` without metadata blocks for `max.block.ms` and returns a failed future, which was examined only after thousands more.

**Fix.** `DeadLetterWriter` repeats a refused letter, without its payload or with the key `TOPIC-PARTITION@OFFSET`. It examines a future that is already done at once.

**Tests.** `DeadLetterWriterTest`. The original case commits offset 101.

**Cost.** None.
