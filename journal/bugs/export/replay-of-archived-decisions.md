# Replay rejected archived decisions

**Found by** a design review, and shown by an independent test of the manual, in release 0.4.0.

**Symptom.** Each decision with `durability: archive` was rejected with "run `velocity backup --follow`". The command exited with 1, but completed a file without their corrections.

**Cause.** A replay's partitions run the nodes' checks, and have no archive.

**Fix.** `PartitionComponents.waitsForArchive` is false for them, both for the refusal and for the held answer.

**Test.** `ReplayHistoryTest.appliesArchivedDecisions`. **Cost:** none.
