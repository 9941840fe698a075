# Records in flight were dead-lettered after a data loss took their field

- **Found by** an independent test of the clients and connectors.
- **Symptom.** An accepted data loss erased `fee` while appends with it were being retried. About 1,700 of 2,000 valid records were dead-lettered, and later also stored.
- **Cause.** [The check](kafka-lost-schema-version.md) covered only records that were converted after the loss.
- **Fix.** A rejection also stops the connector if its client's schema version is below the highest with which the process has converted records.
- **Test.** `ConsumerLoopTest.deadLettersNoRecordInFlightWhoseSchemaVersionIsLost` failed before.
- **Cost.** A connector that runs with `--trust-offsets` through such a loss also stops once.
- **Elsewhere.** A restore ends every running connector.
