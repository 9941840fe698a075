# Batch appends ended a node through memory that no budget counted

- **Found** by independent tests of the memory bounds and of the clients.
- **How it showed.** A node ran out of heap (1) under batches whose events named an unknown field, in a stream with many fields, and (2) under batches with `include` and large answers.
- **Causes.** (1) Each event's message listed every field name, and a problem was charged as 16 bytes. (2) An append's answer was charged only once its included keys had been read.
- **Fixes.** (1) A list of known names has about 256 characters at most, and a problem is charged with its detail. (2) Each answer is charged on arrival. If the budget is exhausted, the included key is `missing`.
  An independent test of that fix still ended a node with 20 included keys, because only their values were counted. Each included read is now charged before it starts (`BatchTest.chargesTheReadsOfIncludedKeysBeforeTheyStart`).
- **Tests.** `NameListsTest`, `BatchTest.chargesTheDetailsOfProblems`, `BatchTest.chargesPartialAnswersUntilTheirCallEnds` and `WriteTest.holdsOnlyAdmittedAnswersWhileIncludedKeysAreRead`, none of which was run without the fixes.
  On three nodes with 1 GiB of heap, case 1 ended a node before the fix. A new script for case 2 did not reproduce the crash.
- **Elsewhere.** The lists of streams, key names and decisions are bounded too. A single append is charged for answers above 16 KiB.
- **Cost.** One size estimate per answer of an HTTP append with `include`.
