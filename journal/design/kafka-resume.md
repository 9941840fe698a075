# What the Kafka connector commits

0.1.0 committed plain offsets. After a restore they were ahead of the cluster: of 200 records with a backup after the first 100, the connector skipped 100 and exited with 0.
It also read the schema once, so it dropped a field that was added later, and it dead-lettered every record once a decision was required.

## Resuming

| Option | Why not, or why |
|---|---|
| Store the cluster id with the offset | An accepted data loss keeps the id |
| Rewind by the time of the backup | A record's timestamp is the producer's, and a backlog is appended long after it |
| Rewind to the start after any loss | Correct, but repeats the whole topic, and dead-letters what is beyond the retention |
| Store offsets in the cluster | Events of one Kafka partition are spread over all partitions, which fork at different points |
| Store history marks in the offset's metadata (chosen) | Needs no new stored state. Costs one empty write in every partition each second, or every 5 s when idle |

A commit keeps up to 16 pairs of offset and mark, within 2,048 characters. The pair whose removal leaves the smallest gap relative to its age goes first. With a mark for each
of 20,000 records, the test bounds the records read again at five times those lost. In the case above, the connector resumed at offset 100 and applied 100 records, with no duplicate.

An acknowledgement can precede a fork and its mark follow it. So a fork since the previous mark rewinds even if every stored pair has survived.

## Following the schema

Reading the client's current schema for each record leaves a race: a paused connector finds the announcement and the new records in two sockets at once. Each polled batch therefore
waits for a [confirmation of the schema](../bugs/schema/confirmed-schema.md), whose answer follows any announcement. Up to four batches wait at a time.

## Stopping

The connector stops on refusals that depend on no record: the decision, its parameters and the credential. Stopping after a number of consecutive rejections was considered and not built,
because one faulty producer could then stop the counting of all others.
