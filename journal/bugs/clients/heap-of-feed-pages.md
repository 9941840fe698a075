# A page of the outcome feed could exceed its share of the heap

- **Found** by reading, while fixing [outcomes with many defaults](../memory/outcomes-with-many-defaults.md). No crash was observed.
- **Cause.** Nodes bound a page to 8 MiB of encoded outcomes, and the gateway allows 128 MiB of heap for each. With 3,000 small state fields, those are 2.8 million map entries, or about 200 MB.
- **Fix.** The client asks for no more outcomes than can have 500,000 fields in all, and for at least one per partition.
- **Test.** `FeedPageSizeTest` failed before the fix.
- **Elsewhere.** The answers of HTTP batches [are charged per entry](../memory/undercharged-answers.md).
- **Cost.** Shorter pages once partitions times fields exceeds about 15,000, and smaller steps through expired outcomes from about 2,000.
- **Run.** With 3,000 integer defaults and 32 callers on a busy machine, 84 of 96 pages were answered, against 4 and 8 before.
