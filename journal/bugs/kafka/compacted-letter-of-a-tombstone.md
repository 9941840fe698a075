# Compaction removed the dead letter of a tombstone

- **Found by** reading `DeadLetterWriter`, after each letter in a compacted topic had got its own key.
- **Cause.** A tombstone's copy had no value either, so Kafka removes it after `delete.retention.ms`, with the headers that name its origin.
- **Fix.** In a compacted topic, that copy has an empty value. Other topics keep the exact copy.
- **Test.** `DeadLetterWriterTest.keepsCompactionFromRemovingTheLetterOfATombstone` failed before. No broker's compaction was run.
