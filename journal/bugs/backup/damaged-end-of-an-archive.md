# One damaged byte blocked every restore, and its remedy paid a refund twice

**Found by** an independent test of the operator's commands.

**Symptom.** With a damaged header in the newest object, every restore failed, even of a base. After the file was deleted, as the manual said, the previous cut counted as complete, and its successor's refund was approved again.

**Cause.** Every command began with the newest header, and a deletion left no trace.

**Fix.** A reader skips damaged objects at the end, and takes the header before them as incomplete and without a base. The search by time and the pruning skip damaged headers too. A deletion shows in the [proof](../../design/proof-of-an-archive.md), because the remaining cut's nonce has been replaced.

**Tests.** `ArchiveProofTest.resumesNoRefundAfterTheLossOfTheNewestObjects` and `continuesAfterADamagedNewestObjectWithANewBase`; `ArchiveLogTest`; `ArchiveModelTest`.

**Cost.** The newest object is read whole. An object with a damaged header that precedes a claim is never pruned, because it may be a claim itself.
