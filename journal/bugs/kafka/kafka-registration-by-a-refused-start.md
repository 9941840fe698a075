# A refused start of the connector registered its group

- **Found by** an independent test of [the previous fix](kafka-renewed-registration.md).
- **Symptom.** A restore lost a field. The connector refused the group's reset offsets, and the operator deleted the group. The next run stored 10 of 10 records without the field.
- **Cause.** Any offsets forced a registration, before they were refused. It then counted as proof that no field was lost.
- **Fix.** Only offsets that record their columns force one.
- **Test.** `ConsumerLoopTest.registersNoGroupWhoseResetOffsetsAreRefusedAfterARestore` fails without the fix.
- **Cost.** On a cluster that 0.3.0 has restored, a group whose offsets are all from 0.2.0 needs `--trust-offsets` once.
- **Elsewhere.** The only other forced registration has `--trust-offsets`.
