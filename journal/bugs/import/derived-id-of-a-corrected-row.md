# `import --id-from` refused a corrected row

**Found** as a limit of the [fix for rejected rows](derived-ids-after-rejection.md).

**Symptom.** The cluster refused an amount above its `max`, and stored a later row of that card. After the amount was corrected to that of the later row, both rows were rejected, the first with `identity_conflict`.

**Cause.** An id includes the number of earlier equal rows. The importer cannot know which value the cluster will refuse, or what it will be corrected to, so the later row had taken the first number.

**Fix.** A row with a conflict gives its number back and is deferred. If a later equal row matches the stored event, the deferred row is a different event, and tries the next number after the end of the file.
A number is thus passed only when a row of the file has matched or created its event, so a stored row with a changed value is never doubled. No id changes.

Holding back every later row of the card until the answer was rejected: it costs a round trip for each repeated card.

**Test.** `FileImporterTest.storesACorrectedRowThatEqualsLaterStoredOnes` failed before.

**Cost.** With `--id-from`, conflicts are reported after the other rejections. At most 100,000 rows are deferred at a time; beyond that a conflict is rejected as before.
