# A long history of aggregates halted apply

An independent test of the computed state suspected, from reading, that the 65,537th section of a key throws before the metadata's size refuses a version. A unit test confirmed it.
Reading the generated code showed that tens of thousands of dropped names of a key exceed the size of the method that encodes the values for retries.

**Cause.** Section ids had 16 bits and are never reused. `ValueCompiler` generated a step for every name that a key has ever had.

**Fix.** Ids take the five unused bits of the row count, which suffices for every history that the metadata can hold. A key with more than 1,024 names encodes its values in a loop.

**Tests.** `WideSchemaTest.aKeyHasMoreThan65536SectionsOverTime` and `keepsTheValuesForARetryOfAKeyWithManyDroppedNames`. `generatesTheCodeForTheMostSections` shows that the other generated methods fit.

**Cost.** One mask per section of a record that is read or changed.
