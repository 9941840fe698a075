# Offsets without columns hid a lost field

- **Found by** an independent test of [the previous fix](kafka-registration-by-a-refused-start.md).
- **Symptom.** A connector of 0.2.0 had read `fee`, which a restore then lost. The next connector stored 10 of 10 records again without it. A group that had read no record since a reset was registered by a refused start.
- **Cause.** Commits that had marks but no columns counted as having the cluster's columns, and so forced a registration. A refused registration was also ignored whenever the group had offsets.
- **Fix.** Only commits that record the stream's columns force a registration or excuse its refusal. The first feature level has no registrations, so the connector also stops before it reads lost records again whose commit has no columns.
- **Tests.** `ConsumerLoopTest.stopsOnceAfterARestoreAtOffsetsOfTheEarlierFormat` and `registersNoGroupThatHasReadNoRecordSinceItsReset` failed before.
- **Cost.** After a restore or data loss, a group that has read no record with this release needs `--trust-offsets` once. So does such a group if the registrations have no space.
- **Elsewhere.** A partition without columns first takes those of the group's other commits.
