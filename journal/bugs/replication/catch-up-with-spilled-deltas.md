# A catch-up lost spilled deltas

- **Found by** an independent test of replication and storage, on release 0.4.0.
- **Symptom.** Two replicas caught up by records from a node with a smaller heap, while a destination was down. After that node's disk was replaced, reads of a secondary key failed with `no_quorum` for good.
- **Cause.** Each replica cuts its own blocks of deltas, but the catch-up treated them like replicated records. The receiver combined its own older blocks with the sender's newer ones and the sender's summary of all.
- **Fix.** The receiver drops its spilled deltas at each attempt, and gets all of the sender's.
- **Test.** `CatchUpCompletenessTest.replacesItsSpilledDeltasByThoseOfTheSender`.
- **Cost.** A catch-up copies the whole backlog of deltas, and not only its newer part.
