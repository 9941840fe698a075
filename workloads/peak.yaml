# Card traffic at peak. `velocity load --set name=value` overrides any parameter, and another workload file needs
# only the parameters that differ from these. A share is a number from 0 to 1.

seed: 1                        # fixes the traffic; event ids and verified keys are new in every run
rate: 250000                   # authorizations per second, bursts included, with Poisson arrivals
preload: false                 # first fill the window with backdated authorizations, as fast as the cluster answers
history_duration: 0s           # before that, send this much older history, without bursts and without a guard,
history_charges_per_day: 2     # with this many charges on every card and day
history_is_preloaded: false    # benchmarks/preload has put it into the windows, so send only that of the verified cards
ramp_up: 5s                    # the rate stays low, then rises, while the JIT compiles; not measured
warmup: 3s                     # at the full rate; not measured. 5m fills the window without `preload`
duration: 60s                  # measured
surge_duration: 0s             # whole seconds at the start of the measurement,
surge_factor: 2                # in which the rate is multiplied by this
ramp_depth: 0                  # the rate falls linearly by this share and rises again,
ramp_period: 20s               # once in this time, starting from its lowest value at the start of the measurement
batch_size: 1                  # requests of a sender that are due at the same instant
zone_weights: ""               # the zones' relative shares of the requests, such as "7 2 1"; by default equal

connection_count: 64           # rounded up, so that every zone has the same number of clients
light_client_count: 0          # if not 0, this many clients instead: each request picks one, and a sender's clients share an I/O thread
senders_per_zone: 0            # threads; 0: one for each CPU that benchmarks/run gives them, otherwise 1
timeout: 2s                    # of one request, with the client's own retries
attempt_timeout: 0s            # if not 0, an authorization is a call with this timeout, which the generator repeats
max_attempt_count: 4           # after a retryable error, until it has made this many
max_in_flight: 300000          # over all clients; further requests fail as overloaded

card_count: 40000000
card_skew: 0.7                 # Zipf exponent; 0 is uniform
new_card_share: 0              # of authorizations, each on a card that no other event has
cards_per_account: 1           # an account's cards are verified together
merchant_count: 2000000
merchant_skew: 0.7
merchants_per_card: 0          # if not 0, a card uses only this many, besides the hot ones
hot_merchant_share: 0.05
hot_merchant_count: 1          # they divide that share equally
id_format: uuid                # or long, for 64 hexadecimal digits; or sequential, for a decimal counter
time_ordered_ids: false        # UUID version 7 instead of version 4
amount_median: 2500            # log-normal, in minor units
amount_sigma: 1.2
extra_fields: ""               # further string fields and the number of values of each: "country=50 device=30000000"
unusual_value_share: 0.02      # of such values; the others are the card's usual one
max_event_age: 300ms           # event times are uniformly up to this old,
late_event_share: 0.005        # and this share of them
max_late_event_age: 5s         # up to this old
exclude_current_share: 0       # authorizations that ask for the values before their event; 0.25 in fault tests
guard_decision: ""             # a decision that every append names, which must approve exactly
daily_limit: 100000            # this much per card and UTC day, and store declined events
retry_share: 0.001             # authorizations that are sent again, through any zone
max_retry_delay: 20ms          # after the first attempt, answered or not; also for replayed refunds

burst_card_count: 2            # at any time; bursts are reduced to at most a quarter of the rate
burst_rate: 500                # per card and second
burst_duration: 10s            # then another card takes over

card_read_ratio: 0.2           # per authorization
merchant_read_ratio: 0.05
token_read_share: 0.34         # with the token of an event that was just acknowledged, and max_staleness
stale_read_share: 0.33         # with max_staleness alone; the remaining reads use the default mode
max_staleness: 500ms

refund_ratio: 0.01             # per authorization
partial_refund_share: 0.3
racing_refund_share: 0.1       # every zone refunds the same charge at once, each with its own idempotency key
replayed_refund_share: 0.05    # sent again with the same idempotency key
old_refund_share: 0.5          # of any retained charge of the run, instead of one of the last 5 seconds
hot_refund_share: 0            # instead a small part of the one charge that all zones refund during a second

latency_limit: 20ms            # of authorizations and reads
refund_latency_limit: 50ms

window: 5m                     # of count_5m and spend_5m in the cluster's schema
retention: 0s                  # of the stream in the cluster's schema; 0 is none
verified_rate: 2000            # events per second on sampled cards, and as many on sampled merchants, besides hot keys
verifies_features: false       # make the call of scorer/workload.yaml, and check every aggregate and limit of the schema
max_clock_skew: 5s             # between as_of and the generator's clock
audit_timeout: 120s            # how long the final verification retries while none of its requests succeeds
audit_read_time: 35s           # then it stops reading refunded charges and the feed, beyond 500,000 of each; 0s: never
cluster_is_first_release: false  # leaves out what release 0.1.0 lacks: partial answers, and replays of exclude_current
