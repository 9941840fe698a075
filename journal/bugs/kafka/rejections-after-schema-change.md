# A schema change made the connector reject valid records

**Found by** an independent test of the clients.

**Symptom.** After a key was added on an existing field, 75 of 100 records were dead-lettered for an empty, padded or `N/A` value. After a retention was added under
`--map time=none`, all were.

**Cause.** `EventFormat` applied the rules for keys to every key, and ignored `Key.limitsValues`. `AppendPipeline` knew only decisions as a cause that concerns every record.

**Fix.** Only keys that limit their values count, for `import` and `append` too. "time is required" stops a connector with `time=none`, and an import of a CSV file without a
time column. The other refusals in `PreparedAppend` and `FieldsValidator` depend on the record.

**Tests.** `FileImporterTest.rejectsNoValueBecauseOfAKeyThatWasAddedOnAnExistingField`, `stopsIfTheStreamRequiresATime…`, and `ConsumerLoopTest.stopsWithout…ATimeThatNoRecordHas`.

**Cost.** None.
