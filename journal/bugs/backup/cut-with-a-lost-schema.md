# Cuts kept a schema version that accepted data loss had taken

**Found by** an independent test of the operator's commands.

**Symptom.** The lost version had a retention. The archive verified, but its restore applied that retention, and lacked an event that was acknowledged after the loss.

**Cause.** The follower read the schemas again only for a higher revision, and left them out of a cut unless their revision exceeded the base's. A loss lowers the revision, and its number is then used again.

**Fix.** `CutSchemas` waits for the metadata after a gap and whenever the partitions' revision changes in either direction, and reads it once per second in the background. A cut omits the schemas only if they equal the base's.

**Test.** `ArchiveAfterLossTest.writesNoCutWithASchemaThatAcceptedDataLossHasTaken`.

**Cost.** One read of the metadata per second, and of the catalog per base.
