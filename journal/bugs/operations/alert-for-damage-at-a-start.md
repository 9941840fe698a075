# Damage that a start found raised no alert

- **Found by** an independent test of monitoring, with a real Prometheus.
- **Symptom.** A damaged manifest reset a replica, and `VelocityReplicaDamaged` did not fire. Nor did it for a damaged write-ahead log.
- **Cause.** Only a repair by a checkpoint transfer was counted, and these replicas caught up from a peer's log.
- **Fix.** `velocity_start_found_damage` is 1 for an hour after such a start, and the alert includes it. It is a gauge, because a counter that is 1 in its first sample shows no increase.
- **Tests.** `ScrubTest.reportsDamageThatAStartHasFound` and `monitoring/alerts-test.yaml` failed before.
- **Cost.** Operators load the new rules.
- **Elsewhere.** A store that a start cannot load is marked as damaged, and was already counted.
