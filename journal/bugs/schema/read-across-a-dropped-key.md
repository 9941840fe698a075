# A read that waited while its key was dropped was answered

- **Found by** an independent review of the read path.
- **Symptom.** The read succeeded, although its key had no aggregates any more.
- **Cause.** The key was checked only at admission, and the answer uses the schema of a later time.
- **Fix.** The check is repeated before the answer, which is then `unknown_key_name`.
- **Test.** `ReadDuringSchemaChangeTest.refusesAReadThatWaitedWhileItsKeyWasDropped` failed before the fix.
- **Cost.** One more lookup in the schema for each read of aggregates.
- **Elsewhere.** The other reads name only streams and primary keys, which cannot be dropped.
