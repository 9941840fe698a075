# `import --id-from` counted a row twice after an equal row had expired

**Found** by an independent test of the clients and connectors.

**Symptom.** A card had two charges with the same `--id-from merchant,amount` and different times. Once the first had expired, an import without it stored the second again, and exited with 0.

**Cause.** Without the first row, the second gets its number. Only the conflict with the stored event prevented that, and expiry frees the id.

**Fix.** The import stops at a row with a time unless `--id-from` includes `time`. Rows that share a numbering then expire together. This holds on every stream, because a retention can be added later.
Adding the time implicitly would have changed the ids of earlier imports without notice.

**Test.** `FileImporterTest.refusesDerivedIdsThatOmitTheTimeOfTheRows` failed before.

**Cost.** Such a command of 0.2.0 is refused. Its files can be repeated only with the `import` of 0.2.0.

**Elsewhere.** A row without a time is never stored anew on a stream that has had a retention. The connector derives no ids.
