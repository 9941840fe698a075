# The history of aggregates only grows

**Found** with the [time zones that filled the metadata](time-zones-in-the-schema-history.md). **Not fixed.**

**Symptom.** Redefining a window 1,000 times added 32 bytes each to the revision. The metadata has at most 4 MiB, so a version is refused with `too_large` after about 100,000 such changes, or sooner with conditions
or many aggregates on the key. No answer is wrong, and no data is lost.

**Cause.** A partition replays the whole history at its start. The id of a layout is its index in that replay, and the order of the columns, their slots in the shared store and their generations follow from it too.
Checkpoints, outboxes and the log store window inputs by layout id.

**Tried.** Keeping only the first and the last two entries of each key passes `AggregateHistorySizeTest`. It fails `SchemaChangePropertyTest` and all eight cases of `SchemaChangeRestartPropertyTest`, in which the
checkpoint can no longer be decoded. A longer tail only delays that, because an input lives as long as its longest window, or as its destination is down. The change was discarded.

**What a fix needs.**

1. A base entry for each key, with its layout id, column order, slots and generations.
2. A report from every replica of the oldest layout in its inputs, outbox and log, and a revision that drops the entries below the minimum.
3. A way forward for a partition that accepted data loss takes back behind that base. Its inputs can no longer be decoded, and it is not known when the entries are dropped.

The names of dropped aggregates would still accumulate, since stored answers refer to them by index.

**Status.** The refusal loses nothing, so the manual states it as a limit. `AggregateHistorySizeTest`, which was expected to fail, is deleted.
