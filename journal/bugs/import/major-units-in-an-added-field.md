# Major units in a field that is added during an import

**Found** by an independent test of the clients and connectors.

**Symptom.** An ignored column `tip` had `7.5` and `7`. After the field was added, `import` rejected the former rows and stored the latter with 7 instead of 700.

**Cause.** The first rows were checked for major units only under the schema at the start.

**Fix.** `RowReaders` keeps that sample and checks it under each later schema. The import stops before the first row that would have the field, and names its line.

**Test.** `FileImporterTest.stopsWhenAnAddedFieldIsInMajorUnits`; both formats failed before.

**Cost.** 65,536 characters stay in memory.

**Elsewhere.** The other checks at the start concern `--column` and the lines above the header, which no added field changes. The Kafka connector samples no records, for any field.
