# An Avro key of 17 bytes was stored as another card

**Found** by an independent test of the connector.

**Symptom.** With `--map card=key` and keys from a schema registry's Avro serializer, 10 of 10 events were stored under the card with a leading quote. Other lengths were dead-lettered as binary.

**Cause.** Avro encodes the length 17 as 0x22, a double quote. `RecordBytes.decodeString` skipped the registry's prefix before a quote, and fell back to the raw text when that was no JSON string.

**Fix.** After the prefix only a JSON string is accepted.

**Test.** `RecordMappingTest.rejectsAnAvroStringWhoseLengthIsAQuote` failed before.

**Cost.** None.

**Elsewhere.** Headers share the method. A value whose first byte after the prefix is `{` must parse as a JSON object. An Avro string without a prefix cannot be told from text if its length byte is printable.
