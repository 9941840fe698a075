# A fraud scorer's call: a guarded append that returns 60 features of five keys. The cluster needs schema.yaml or
# schema-0.3.0.yaml of this directory. The run must not span midnight UTC.
verifies_features: true
guard_decision: authorize
card_count: 2000000
card_skew: 0.3
cards_per_account: 2
merchant_count: 100000
merchants_per_card: 30
history_duration: 90d
burst_card_count: 1
card_read_ratio: 0
merchant_read_ratio: 0.001
refund_ratio: 0
verified_rate: 100
