# The connector's commits exceeded the brokers' limit

**Found** by an independent test of the clients and connectors.

**Symptom.** With 256 partitions, after an accepted data loss and a reset of the group, every commit failed with "The metadata field of the offset request was too large".

**Cause.** After a loss each offset has [42 random bits](../data-loss/tokens-after-data-loss.md#timelines), and took 9.3 characters. A group that was reset kept two marks, whatever their size.

**Fix.** `PackedMarks` bit-packs the offsets of a long mark, which takes 7 characters each, or up to 8 while the partitions' numbers of losses differ by less than 16.
If two marks still exceed 4,096 characters and one does not, only the newest is kept. Deflate was tried on such offsets: it needed 7.9 to 8.4 characters.

**Test.** `ConsumerLoopTest.fitsACommitInTheBrokersDefaultLimit`; all three cases failed before.

**Cost.** From about 280 partitions that have all lost data, a group that was reset has one mark, so a further loss stops it until it is reset again.

**Elsewhere.** A group that was never reset exceeded the limit from about 430 partitions, which packing fixes too. `Lineage.getMark` is unchanged, because applications share its marks with earlier clients.
