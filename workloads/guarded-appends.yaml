# Every append is checked against the daily limit of a cluster that was started with --schema examples/fraud-rules.yaml.
# A run must not span midnight UTC, when the cluster refuses the late events of the previous day.
extra_fields: country=50 device=30000000
guard_decision: authorize
