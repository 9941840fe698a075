# The traffic of peak.yaml for a cluster that was started with --schema examples/fraud-rules.yaml.
extra_fields: country=50 device=30000000
