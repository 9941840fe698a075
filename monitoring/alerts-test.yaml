# For `promtool test rules`. A node is healthy for 40 minutes, and then has every fault.
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="velocity",instance="n1"}', values: 1x40 0x70}
      - {series: 'velocity_waiting_for_cluster_map{instance="n1"}', values: 0x40 1x70}
      - {series: 'velocity_partitions{instance="n1"}', values: 1x40 1x70}
      - {series: 'velocity_replica_owner{instance="n1",partition="0"}', values: 1x40 0x70}
      - {series: 'velocity_replica_problem{instance="n1",partition="0"}', values: 0x40 1x70}
      - {series: 'velocity_replica_refuses_writes{instance="n1",partition="0"}', values: 0x40 1x70}
      - {series: 'velocity_replica_staleness_seconds{instance="n1",partition="0"}', values: 0.1x40 6x70}
      - {series: 'velocity_outbox_age_seconds{instance="n1",partition="0"}', values: 0.2x40 11x70}
      - {series: 'velocity_requests_total{instance="n1"}', values: 0+1000x40 41000+1000x70}
      - {series: 'velocity_request_errors_total{instance="n1",code="invalid_input"}', values: 0+500x40 20500+500x70}
      - {series: 'velocity_request_errors_total{instance="n1",code="overloaded"}', values: 0+1x40 60+20x70}
      - {series: 'velocity_request_duration_seconds_bucket{instance="n1",operation="append",le="0.005"}', values: 0+100x40 4090+90x70}
      - {series: 'velocity_request_duration_seconds_bucket{instance="n1",operation="append",le="0.1"}', values: 0+100x40 4100+100x70}
      - {series: 'velocity_request_duration_seconds_bucket{instance="n1",operation="append",le="+Inf"}', values: 0+100x40 4100+100x70}
      - {series: 'velocity_fsync_duration_seconds_bucket{instance="n1",le="0.005"}', values: 0+100x40 4090+90x70}
      - {series: 'velocity_fsync_duration_seconds_bucket{instance="n1",le="0.1"}', values: 0+100x40 4100+100x70}
      - {series: 'velocity_fsync_duration_seconds_bucket{instance="n1",le="+Inf"}', values: 0+100x40 4100+100x70}
      - {series: 'velocity_elections_won_total{instance="n1"}', values: 0+0x40 1+1x70}
      - {series: 'velocity_clock_skew_seconds{instance="n1"}', values: 0.01x40 -0.6x70}
      - {series: 'velocity_memory_used_bytes{instance="n1"}', values: 50x40 90x70}
      - {series: 'velocity_memory_budget_bytes{instance="n1"}', values: 100x40 100x70}
      - {series: 'velocity_memory_exhaustion_seconds{instance="n1"}', values: 900000x40 3600x70}
      - {series: 'velocity_disk_exhaustion_seconds{instance="n1"}', values: 900000x40 3600x70}
      - {series: 'velocity_disk_free_bytes{instance="n1"}', values: 100x40 20x70}
      - {series: 'velocity_disk_reserve_bytes{instance="n1"}', values: 10x40 10x70}
      - {series: 'velocity_uncheckpointed_bytes{instance="n1",partition="0"}', values: 99000000x40 99000000x70}
      - {series: 'velocity_checkpoint_duration_seconds_count{instance="n1"}', values: 0+1x40 40+0x70}
      - {series: 'velocity_damaged_replicas{instance="n1"}', values: 0x40 0x70}
      - {series: 'velocity_rebuilt_replicas_total{instance="n1"}', values: 0x100 1x10}
      - {series: 'velocity_digest_mismatches_total{instance="n1"}', values: 0x100 1x10}
      - {series: 'velocity_moves_running{instance="n1"}', values: 1x40 1x70}
      - {series: 'velocity_moves_blocked{instance="n1"}', values: 0x40 1x70}
      - {series: 'velocity_layout_version{instance="n1"}', values: 0+1x40 40+0x70}
      - {series: 'velocity_backup_age_seconds{instance="n1"}', values: 90000x40 95000x70}
      - {series: 'velocity_backup_max_age_seconds{instance="n1"}', values: 93600x40 93600x70}
      - {series: 'velocity_archive_lag_seconds{instance="n1"}', values: 1x40 11x70}
      - {series: 'velocity_archive_max_lag_seconds{instance="n1"}', values: 10x40 10x70}
      - {series: 'velocity_certificate_remaining_seconds{instance="n1"}', values: 2600000x40 2500000x70}
      - {series: 'velocity_schema_defects{instance="n1"}', values: 0x40 1x70}
      - {series: 'velocity_credentials_digest{instance="n1"}', values: 7x40 8x70}
      - {series: 'velocity_credentials_digest{instance="n2"}', values: 7x40 7x70}
      - {series: 'velocity_security_files_rejected{instance="n1"}', values: 0x40 1x70}
      - {series: 'velocity_peer_refused{instance="n1"}', values: 0x40 1x70}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 40m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 105m
        exp_samples:
          - {labels: '{alertname="VelocityNodeDown"}', value: 1}
          - {labels: '{alertname="VelocityNodeWithoutData"}', value: 1}
          - {labels: '{alertname="VelocityPartitionWithoutOwner"}', value: 1}
          - {labels: '{alertname="VelocityPartitionRefusesWrites"}', value: 1}
          - {labels: '{alertname="VelocityReplicaProblem"}', value: 1}
          - {labels: '{alertname="VelocityReplicaLagging"}', value: 1}
          - {labels: '{alertname="VelocityOutboxStuck"}', value: 1}
          - {labels: '{alertname="VelocityRequestsFailing"}', value: 1}
          - {labels: '{alertname="VelocityAppendLatencyHigh"}', value: 1}
          - {labels: '{alertname="VelocityFsyncSlow"}', value: 1}
          - {labels: '{alertname="VelocityFrequentElections"}', value: 1}
          - {labels: '{alertname="VelocityClockSkew"}', value: 1}
          - {labels: '{alertname="VelocityMemoryNearBudget"}', value: 1}
          - {labels: '{alertname="VelocityMemoryFillingUp"}', value: 1}
          - {labels: '{alertname="VelocityDiskFillingUp"}', value: 1}
          - {labels: '{alertname="VelocityDiskAlmostFull"}', value: 1}
          - {labels: '{alertname="VelocityCheckpointsStalled"}', value: 1}
          - {labels: '{alertname="VelocityReplicaDamaged"}', value: 1}
          - {labels: '{alertname="VelocityReplicasDiverged"}', value: 1}
          - {labels: '{alertname="VelocityMoveStalled"}', value: 1}
          - {labels: '{alertname="VelocityMoveBlocked"}', value: 1}
          - {labels: '{alertname="VelocityBackupOverdue"}', value: 1}
          - {labels: '{alertname="VelocityArchiveBehind"}', value: 1}
          - {labels: '{alertname="VelocityCertificateExpiring"}', value: 1}
          - {labels: '{alertname="VelocityPeerRefused"}', value: 1}
          - {labels: '{alertname="VelocityCredentialsDiffer"}', value: 1}
          - {labels: '{alertname="VelocitySecurityFilesRejected"}', value: 1}
          - {labels: '{alertname="VelocitySchemaDefect"}', value: 1}
  # One connector rejects a record at its start, and another after 40 minutes.
  - interval: 1m
    input_series:
      - {series: 'velocity_kafka_records_total{instance="c1",outcome="rejected"}', values: 1x60}
      - {series: 'velocity_kafka_records_total{instance="c2",outcome="rejected"}', values: 0x40 1x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="VelocityKafkaRecordsRejected"})
        eval_time: 5m
        exp_samples: [{labels: '{instance="c1"}', value: 1}]
      - expr: count by (instance) (ALERTS{alertname="VelocityKafkaRecordsRejected"})
        eval_time: 45m
        exp_samples: [{labels: '{instance="c2"}', value: 1}]
  # Moves finish for 40 minutes, and then stall. The start of n2 has found damage.
  - interval: 1m
    input_series:
      - {series: 'velocity_moves_running{instance="n1"}', values: 1x80}
      - {series: 'velocity_layout_version{instance="n1"}', values: 0+1x40 40x40}
      - {series: 'velocity_start_found_damage{instance="n2"}', values: 1x59 0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 0m
        exp_samples: [{labels: '{alertname="VelocityReplicaDamaged"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 68m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 71m
        exp_samples: [{labels: '{alertname="VelocityMoveStalled"}', value: 1}]
  # The last checkpoint finishes after 20 minutes.
  - interval: 1m
    input_series:
      - {series: 'velocity_uncheckpointed_bytes{instance="n1",partition="0"}', values: 99000000x40}
      - {series: 'velocity_checkpoint_duration_seconds_count{instance="n1"}', values: 0+1x20 20x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 34m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples: [{labels: '{alertname="VelocityCheckpointsStalled"}', value: 1}]
