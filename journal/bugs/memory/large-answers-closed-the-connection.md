# Many writes with large answers never completed

- **Found** by an independent test of `import`.
- **How it showed.** 10,000 rows of one key, whose answer has 1 MB, were all stored, but at most 11 were answered in 60 s.
- **Cause.** A node closes a connection with 32 MiB of unsent answers. The client then sent every write again, with the same result.
- **Fix.** After a large answer, `AnswerWindow` limits a partition's writes in transit to about 2 MiB of answers. HTTP batches and the Kafka connector use the same client.
  `import` and the connector also kept every answer behind an unanswered row, up to 16,384 of them. They now keep only its status.
- **Test.** `WriteTest.limitsTheWritesInTransitWhileAnswersAreLarge` and `AppendPipelineTest.retainsNoAnswerBehindAnInputWithoutOutcome` failed without the fixes.
- **Elsewhere.** A node answers reads in steps of 256 KiB, and HTTP batch reads have a window of their own. Reads of the Java client have none.
- **Cost.** Two comparisons per write. Writes with small answers wait behind large ones of their partition and client. The first burst could still close the connection, until [a fix in the node](answers-of-many-partitions.md).
