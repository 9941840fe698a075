# Prometheus alert rules. They expect the scrape job to be named velocity, and to hold the nodes of one cluster.
# docs/operate/operations.md has a runbook entry for each; alerts-test.yaml is their `promtool test rules` file.
groups:
  - name: velocity
    rules:
      - alert: VelocityNodeDown
        expr: up{job="velocity"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: VelocityNodeWithoutData
        expr: velocity_waiting_for_cluster_map == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no data, and reaches no node that has."
      - alert: VelocityPartitionWithoutOwner
        expr: (count(max by (partition) (velocity_replica_owner) == 1) or vector(0)) < max(velocity_partitions)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Some partitions have no owner, and refuse writes."
      - alert: VelocityPartitionRefusesWrites
        expr: max by (partition) (velocity_replica_refuses_writes) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The owner of partition {{ $labels.partition }} refuses writes. `velocity status` names the cause."
      - alert: VelocityReplicaProblem
        expr: sum by (instance) (velocity_replica_problem) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Replicas on {{ $labels.instance }} report a problem."
      - alert: VelocityReplicaLagging
        expr: max by (instance) (velocity_replica_staleness_seconds) > 5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A replica on {{ $labels.instance }} is more than 5 s behind."
      - alert: VelocityOutboxStuck
        expr: max by (instance) (velocity_outbox_age_seconds) > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Secondary-key updates on {{ $labels.instance }} have waited more than 10 s."
      - alert: VelocityRequestsFailing
        expr: |
          sum(rate(velocity_request_errors_total{code=~"overloaded|no_quorum|position_not_reached|outcome_unknown|archive_unavailable|restore_not_accepted"}[2m]))
          / sum(rate(velocity_requests_total[2m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of the requests fail for lack of capacity, a quorum, the archive or an acceptance."
      - alert: VelocityAppendLatencyHigh
        expr: |
          histogram_quantile(0.99,
            sum by (instance, le) (rate(velocity_request_duration_seconds_bucket{operation="append"}[2m]))) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of appends on {{ $labels.instance }} exceeds 20 ms."
      - alert: VelocityFsyncSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(velocity_fsync_duration_seconds_bucket[2m]))) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of log writes on {{ $labels.instance }} exceeds 10 ms."
      - alert: VelocityFrequentElections
        expr: sum(increase(velocity_elections_won_total[10m])) > 3 * max(velocity_partitions)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Partitions have changed owner more than three times each in 10 minutes."
      - alert: VelocityClockSkew
        expr: abs(velocity_clock_skew_seconds) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from cluster time by more than 500 ms."
      - alert: VelocityMemoryNearBudget
        expr: velocity_memory_used_bytes / velocity_memory_budget_bytes > 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses more than 85% of memory_budget."
      - alert: VelocityMemoryFillingUp
        expr: velocity_memory_exhaustion_seconds < 24 * 3600
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will reach its memory_budget within a day."
      - alert: VelocityDiskFillingUp
        expr: velocity_disk_exhaustion_seconds < 24 * 3600
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a day."
      - alert: VelocityDiskAlmostFull
        expr: velocity_disk_free_bytes < 3 * velocity_disk_reserve_bytes
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is about to refuse writes for lack of disk."
      - alert: VelocityCheckpointsStalled
        expr: |
          sum by (instance) (velocity_uncheckpointed_bytes) > 64 * 1024 * 1024
          and on (instance) increase(velocity_checkpoint_duration_seconds_count[10m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has changes in memory, and has finished no checkpoint in 15 minutes."
      - alert: VelocityReplicaDamaged
        expr: velocity_damaged_replicas > 0 or velocity_start_found_damage > 0 or increase(velocity_rebuilt_replicas_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Damaged files were found on {{ $labels.instance }}."
      - alert: VelocityReplicasDiverged
        expr: increase(velocity_digest_mismatches_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The state of a replica on {{ $labels.instance }} has differed from another's."
      - alert: VelocityMoveStalled
        expr: velocity_moves_running > 0 and velocity_moves_running offset 30m > 0 and changes(velocity_layout_version[30m]) == 0
        labels: {severity: warning}
        annotations:
          summary: "No move has finished in 30 minutes."
      - alert: VelocityMoveBlocked
        expr: velocity_moves_blocked > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Planned moves wait for a dead node, disk space or memory."
      - alert: VelocityBackupOverdue
        expr: velocity_backup_age_seconds > (velocity_backup_max_age_seconds > 0)
        labels: {severity: warning}
        annotations:
          summary: "The last backup that {{ $labels.instance }} knows of is older than its --max-age."
      - alert: VelocityArchiveBehind
        expr: velocity_archive_lag_seconds > (velocity_archive_max_lag_seconds > 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The newest cut of the archive that {{ $labels.instance }} knows of is older than --max-lag."
      - alert: VelocityCertificateExpiring
        expr: velocity_certificate_remaining_seconds < 30 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }}, or that of its CA, expires within 30 days."
      - alert: VelocityPeerRefused
        expr: velocity_peer_refused > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses a node's certificate, or a second process with a node's id."
      - alert: VelocityCredentialsDiffer
        expr: count(count_values("digest", velocity_credentials_digest)) > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The nodes accept different credentials, so a revoked one may still work. `velocity status` names them."
      - alert: VelocitySecurityFilesRejected
        expr: velocity_security_files_rejected > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has rejected its credentials file or its TLS files, so a revocation may have no effect."
      - alert: VelocitySchemaDefect
        expr: max(velocity_schema_defects) > 0
        labels: {severity: warning}
        annotations:
          summary: "The schema has a rule that tests a hash, or that YAML has changed. `velocity status` has the remedy."
  - name: velocity-kafka
    rules:
      - alert: VelocityKafkaRecordsRejected
        # The second part covers rejections before the first scrape of a connector.
        expr: |
          increase(velocity_kafka_records_total{outcome="rejected"}[15m]) > 0
          or (velocity_kafka_records_total{outcome="rejected"} > 0 unless velocity_kafka_records_total offset 15m)
        labels: {severity: warning}
        annotations:
          summary: "The Kafka connector {{ $labels.instance }} has rejected records, which no aggregate counts."
