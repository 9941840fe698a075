# An export that was resumed after an erasure had the erased key

**Found by** an independent test of files, in release 0.4.0.

**Symptom.** The file was completed after the erasure, and had 36 of the key's 151 rows. An export that was never interrupted could do the same.

**Cause.** Written rows were kept, and nothing told the export of an erasure.

**Fix.** Each page ends with the number of erased keys. The export compares it when it resumes, every 10 s, and before it completes the file, and starts anew if it has changed. Later pages come only from replicas that have those erasures.
A running export starts anew once and then reports further erasures, because it would otherwise never end in a cluster that erases keys all day.
Filtering the written file was rejected: it needs all tombstones and a pass over the file, and leaves the same race at its end.

**Tests.** `ExportCommandTest.leavesOutAKeyThatWasErasedBeforeTheExportResumed` and `ExporterTest.startsAnewOnceForAnErasureAndReportsALaterOne`.

**Cost.** The rows so far are read again. The number is an optional end of the answer, which release 0.4.0 ignores and does not send, so it needs no feature level.
