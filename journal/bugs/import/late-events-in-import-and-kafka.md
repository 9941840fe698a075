# Late guarded events in import and the Kafka connector

**Found** by an independent test of restores and connectors.

**Symptom.** After a restore, or an outage of 90 s, the connector with `--decision` dead-lettered valid records, some of which had been acknowledged before, and exited with 0.

**Cause.** The cluster refuses an event that is [too late to be checked](../clocks/late-events-and-sliding-limits.md) with `invalid_input`, and `AppendPipeline` took that for a fault of the record.

**Fix.** Both commands stop there, name the record and the remedies, and the connector commits nothing further. One remedy is `--reject-late`, without which a single
stale record would block a stream that has a `required_decision`. Calendar windows had the same fault, and have the same refusal.

**Tests.** `ConsumerLoopTest.stopsAtARecordThatIsTooLateForItsDecision` and `FileImporterTest.stopsAtARowThatIsTooLateForItsDecision` failed before.

**Cost.** A connector without `--reject-late` stops at a late record whose Kafka timestamp is over 10 s old. The first version of the fix stopped at younger ones too,
and so at the end of every calendar window; `ConsumerLoopTest.deadLettersALateRecordOnlyIfItHasNotWaitedInKafka` failed with it.

**Elsewhere.** An event that is older than its stream's retention is still rejected: it would have expired by now in any case.
