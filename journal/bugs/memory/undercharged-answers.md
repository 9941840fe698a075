# The HTTP budget undercounted maps and included answers

- **Found** by reading [an earlier fix](uncharged-batch-memory.md). No crash was observed.
- **Causes.** An entry of `sources`, `fields` or `state` was charged 16 bytes, and takes about 80. A single append was exempt for each included answer of up to 16 KiB, and not for 16 KiB in all.
- **Fix.** A map entry costs 64 bytes more. The exemption covers the sum of a call's answers.
- **Tests.** `BatchTest.chargesTheMapEntriesOfSources` and `exemptsOnlyTheFirstBytesOfAllPartialAnswersOfACall` failed before the fix.
- **Elsewhere.** Aggregates are held in arrays, so their charge is unchanged.
- **Cost.** Batches with very many fields or sources reach the limit up to five times sooner.
