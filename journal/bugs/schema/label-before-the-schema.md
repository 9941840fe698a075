# Newer aggregates missed their label after accepted data loss

- **Found by** an independent test of accepted data loss.
- **Symptom.** Secondary-key aggregates of schema versions after the first lacked stored events, and were not `incomplete`.
- **Cause.** A partition that has lost all its disks starts at the first version. Its owner logged `MARK_INEXACT` and the skip of trimmed deltas before it had logged the current revision, and a mark covers only existing columns.
- **Fix.** `DeltaReceiver` drops the whole batch, including its trimmed sequence number, until the partition has the source's revision. The fetch is repeated.
- **Test.** `DeltaStreamTest.marksAndSkipsTrimmedDeltasOnlyAtTheRevisionOfTheirSource`.
- **Cost.** Reads of the partition's secondary keys wait until it has logged the revision.
- **Elsewhere.** The delta that starts a timeline is logged only at its source's revision, as are the deltas that a report of a diverged source refers to.
