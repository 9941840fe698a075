# Tokens of kept writes stayed refused after `upgrade finalize`

- **Found** by a simulator sweep that was patched to stay at the first feature level: 10 of the 639 seeds from 910001 had a valid merchant read refused with `invalid_token`. It was not run on real processes.
- **How it showed.** Each seed had accepted a data loss. Refusing the kept tokens on a secondary key is the [documented cost](tokens-after-data-loss.md#cost) of the first level.
  But a directed test showed that the refusal also outlasted the finalization, and its message claimed that the write had been given up.
- **Cause.** A source names its lost offsets only in a summary, and only at the second level. Nothing asked for a new summary after the activation.
- **Fix.** A shard remembers the sources whose summary showed a loss without its offsets, and at the second level asks for their summaries until one has them.
  The message now says that the write is not known to have survived.
- **Test.** `AcceptedDataLossTest.acceptsAKeptTokenOnASecondaryKeyOnceTheUpgradeIsFinalized` failed before the fix.
- **Elsewhere.** A primary key, and a secondary key of the same partition, read the lost offsets from their own state at either level.
- **Cost.** A few summaries per shard and such source. No format changes.
- **What remains.** The refusal before the finalization. Release 0.2.0 takes a statement with the offsets as malformed, and accepting every token would answer for a lost write.
  `AcceptedDataLossTest.countsNewEventsAfterTheSourceLostDeliveredDeltas` shows it at the first level.
