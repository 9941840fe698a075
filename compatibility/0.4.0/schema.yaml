# The first schema version of the released data. write_data.py removes the prefix "#2 " for the second, and "#3 " for the third.
streams:
  transactions:
    fields:
      card: {type: string, sensitive: true}
      merchant: string
      amount: {type: int, min: 0, max: 999999999999}
      country: {type: string, optional: true}
      device: {type: string, optional: true}
      online: {type: bool, default: false}
      settled_at: {type: timestamp, optional: true}
#2       fee: {type: int, default: 0}
    mutable_fields:
      refunded: {type: int, default: 0}
      declined: {type: bool, default: false}
      note: {type: string, optional: true}
    primary_key: card
    state:
      daily_limit: {type: int, min: 0, default: 5000}
    composite_keys:
      card_merchant: [card, merchant]
    aggregates:
      card:
        count_1h: {function: count, window: 1h}
        spend_1h: {function: sum, field: amount, window: 1h}
        average_24h: {function: avg, field: amount, window: 24h}
        smallest_7d: {function: min, field: amount, window: 7d}
        largest_month: {function: max, field: amount, window: month, time_zone: Europe/Berlin}
        countries_week: {function: count_distinct, field: country, window: week, time_zone: "+05:30"}
        approved_today: {function: sum, field: amount, window: day, time_zone: America/New_York, where: "!event.declined"}
        refunded_30d: {function: sum, field: refunded, window: 30d, resolution: 1d}
        first_merchant: {function: first, field: merchant, window: lifetime}
        last_country: {function: last, field: country, window: 90d}
#2         online_count: {function: count, window: lifetime, where: event.online}
#3         fees: {function: sum, field: fee, window: lifetime}
      card_merchant:
        small_count: {function: count, window: 1h, where: "event.amount < 700"}
      merchant:
        count_1h: {function: count, window: 1h}
        net_spend: {function: sum, field: amount, window: lifetime, where: "!event.declined"}
        refunded_1h: {function: sum, field: refunded, window: 1h}
#2         largest: {function: max, field: amount, window: lifetime}
      device:
        cards_24h: {function: count_distinct, field: card, window: 24h, resolution: 1h, cap: 3}
    decisions:
      authorize:
        target: append
        require:
          - {condition: "aggregates.approved_today + event.amount <= state.daily_limit", reason: daily_limit_exceeded}
        on_decline: {declined: "true"}
      screen:
        target: append
        parameters: {score: {type: int, default: 0}}
        require:
          - {condition: "params.score < 50 && !(event.merchant in ['blocked', 'closed'])", reason: screened_out}
      set_daily_limit:
        target: key
        parameters: {limit: {type: int, min: 0}}
        update: {daily_limit: "params.limit"}
      refund:
        target: event
        parameters: {amount: {type: int, min: 1, default: 1}}
        require:
          - {condition: "!event.declined", reason: charge_declined}
          - {condition: "params.amount <= event.amount - event.refunded", reason: exceeds_refundable_amount}
        update: {refunded: "event.refunded + params.amount", note: "'refunded'"}
  logins:
    fields:
      user: string
      address: string
    primary_key: user
    retention: 30d
    aggregates:
      user:
        count_7d: {function: count, window: 7d}
      address:
        users_7d: {function: count_distinct, field: user, window: 7d}
  # Rules that later releases evaluate differently. Their stored outcomes must not change.
  defects:
    fields:
      card: {type: string, sensitive: true}
      merchant: string
      amount: int
    mutable_fields:
      declined: {type: bool, default: false}
    primary_key: card
    aggregates:
      card:
        count: {function: count, window: lifetime}
        spend_1h: {function: sum, field: amount, window: 1h}
        negative_count: {function: count, window: lifetime, where: "double(event.amount) * -0.0 < 0"}
    decisions:
      capped:
        target: append
        require:
          - {condition: "aggregates.spend_1h + event.amount <= 4000", reason: hourly_limit_exceeded}
      ratio:
        target: append
        require:
          - {condition: "double(event.amount) * -0.0 >= 0", reason: negative}
      tagged:
        target: event
        require:
          - {condition: "!event.declined", reason: charge_declined}
  # The constructs of feature level 3.
  accounts:
    fields:
      account: {type: string, sensitive: true}
      card: string
      merchant: string
      amount: int
    mutable_fields:
      released: {type: int, default: 0}
      paid: {type: bool, default: false}
    primary_key: account
    local_keys:
      card: [account, card]
    composite_keys:
      account_merchant: [account, merchant]
    state:
      blocked: {type: bool, default: false, key: card}
    aggregates:
      account:
        open_spend: {function: sum, value: "event.amount - event.released", window: lifetime, where: outcome.approved}
        cards_7d: {function: count_distinct, field: card, window: 7d, resolution: 1d}
      card:
        deviation_30d: {function: stddev, field: amount, window: 30d, resolution: 1d}
        last_time: {function: last, field: time, window: 90d}
      account_merchant:
        count_1h: {function: count, window: 1h}
      merchant:
        count: {function: count, window: lifetime}
    feature_sets:
      scorer: {keys: [account, card]}
    decisions:
      authorize:
        target: append
        require:
          - {condition: "!state.blocked", reason: card_blocked}
      block:
        target: key
        key: card
        update: {blocked: "true"}
      reverse:
        target: event
        if_missing: reject_event
        update: {released: "event.amount"}
      pay:
        target: event
        durability: archive
        require:
          - {condition: "!event.paid", reason: already_paid}
        update: {paid: "true"}
  # Written while the backup runs, so that the backup has log entries after its checkpoints.
  concurrent:
    fields:
      source: string
      destination: string
    primary_key: source
    aggregates:
      source:
        count: {function: count, window: lifetime}
      destination:
        count: {function: count, window: lifetime}
