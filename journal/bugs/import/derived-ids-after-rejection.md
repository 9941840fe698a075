# `import --id-from` doubled a row after a rejection

**Found by** an independent test of inputs. Of two rows with the same `--id-from` values, the first was rejected. The repeated import stored the second twice, and the first never.

**Cause.** An id includes the number of earlier equal rows, and a rejected row was not counted.

**Fix.** Counting it would double the later row if the user removed the rejected one, and is impossible if an id value is what is invalid. So a row is rejected if it may equal
an earlier rejected row: `RejectedRows` compares the values that could be read, or the text of a malformed row. The cluster's refusals count too, so a row waits for the answers
to the equal rows before it. If a correction still renumbers stored rows, the first has an `identity_conflict` and the others are held back, so none is doubled.

**Tests.** `FileImporterTest.givesNoIdThatTheCorrectionOfARejectedRowWouldChange`, `sendsNoRowAfterAnEqualOneThatTheClusterRefuses`, and `derivesTheIdsOfTheEarlierRelease`
for the unchanged ids.

**Cost.** One round trip for each row that closely follows an equal one.
