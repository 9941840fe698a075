# examples/scorer.yaml with limits that are 100 times as high, for workload.yaml. A benchmark gives a card months of
# charges within minutes, and these limits approve over 95% of them.
streams:
  transactions:
    retention: 120d
    fields:
      account: {type: string, sensitive: true}
      card: {type: string, sensitive: true}
      merchant: string
      amount: {type: int, min: 0, max: 999999999999}
      device: {type: string, optional: true}
      country: string
      channel: string
    mutable_fields:
      declined: {type: bool, default: false}
      fraud: {type: bool, default: false}
      captured: {type: int, min: 0, default: 0}
      released: {type: int, min: 0, default: 0}
      refunded: {type: int, min: 0, default: 0}
    primary_key: account
    local_keys:
      card: [account, card]
      card_merchant: [account, card, merchant]
    state:
      daily_limit: {type: int, min: 0, default: 30000000}
      card_daily_limit: {type: int, min: 0, default: 10000000, key: card}
      card_blocked: {type: bool, default: false, key: card}
    aggregates:
      account:
        count_1h: {function: count, window: 1h}
        count_1d: {function: count, window: 1d, resolution: 1h}
        approved_spend_1d: {function: sum, field: amount, window: 1d, resolution: 1h, where: "!event.declined"}
        approved_spend_30d: {function: sum, field: amount, window: 30d, resolution: 1d, where: "!event.declined"}
        open_spend_today: &open_spend_today
          {function: sum, value: "event.amount - event.released", window: day, time_zone: UTC, where: "!event.declined"}
        declines_1d: {function: count, window: 1d, resolution: 1h, where: "event.declined"}
        cards_7d: {function: count_distinct, field: card, window: 7d, resolution: 1d, cap: 25}
        countries_1d: {function: count_distinct, field: country, window: 1d, resolution: 1h, cap: 25}
        last_time: {function: last, field: time, window: 90d}
      card:
        count_1m: {function: count, window: 1m}
        count_5m: {function: count, window: 5m}
        spend_5m: {function: sum, field: amount, window: 5m}
        count_1h: {function: count, window: 1h}
        spend_1h: {function: sum, field: amount, window: 1h}
        count_1d: {function: count, window: 1d, resolution: 1h}
        count_7d: {function: count, window: 7d, resolution: 1d}
        count_30d: {function: count, window: 30d, resolution: 1d}
        count_90d: {function: count, window: 90d, resolution: 1d}
        avg_amount_1d: {function: avg, field: amount, window: 1d, resolution: 1h}
        avg_amount_7d: {function: avg, field: amount, window: 7d, resolution: 1d}
        avg_amount_30d: {function: avg, field: amount, window: 30d, resolution: 1d}
        avg_amount_90d: {function: avg, field: amount, window: 90d, resolution: 1d}
        stddev_amount_30d: {function: stddev, field: amount, window: 30d, resolution: 1d}
        max_approved_90d: {function: max, field: amount, window: 90d, resolution: 1d, where: "outcome.approved"}
        declines_1h: {function: count, window: 1h, where: "event.declined"}
        declines_1d: {function: count, window: 1d, resolution: 1h, where: "event.declined"}
        declines_7d: {function: count, window: 7d, resolution: 1d, where: "event.declined"}
        declining_merchants_1h: {function: count_distinct, field: merchant, window: 1h, cap: 25, where: "!outcome.approved"}
        merchants_1d: {function: count_distinct, field: merchant, window: 1d, resolution: 1h, cap: 100}
        countries_7d: {function: count_distinct, field: country, window: 7d, resolution: 1d, cap: 25}
        devices_30d: {function: count_distinct, field: device, window: 30d, resolution: 1d, cap: 25}
        online_spend_1d: {function: sum, field: amount, window: 1d, resolution: 1h, where: "event.channel == 'online'"}
        last_approved_country: {function: last, field: country, window: 90d, where: "outcome.approved"}
        last_amount: {function: last, field: amount, window: 90d}
        last_time: {function: last, field: time, window: 90d}
        first_time: {function: first, field: time, window: lifetime}
        open_spend_today: *open_spend_today
      card_merchant:
        count_10m: {function: count, window: 10m}
        count_90d: {function: count, window: 90d, resolution: 1d}
        avg_amount_90d: {function: avg, field: amount, window: 90d, resolution: 1d}
        last_amount: {function: last, field: amount, window: 90d}
        last_time: {function: last, field: time, window: 90d}
      merchant:
        count_5m: {function: count, window: 5m}
        spend_5m: {function: sum, field: amount, window: 5m}
        declines_1h: {function: count, window: 1h, resolution: 1m, where: "event.declined"}
        small_charges_10m: {function: count, window: 10m, resolution: 1m, where: "event.amount < 200"}
        cards_1h: {function: count_distinct, field: card, window: 1h, resolution: 1m, cap: 1000}
        count_7d: {function: count, window: 7d, resolution: 1d}
        count_37d: {function: count, window: 37d, resolution: 1d}
        frauds_7d: {function: count, window: 7d, resolution: 1d, where: "event.fraud"}
        frauds_37d: {function: count, window: 37d, resolution: 1d, where: "event.fraud"}
        avg_amount_30d: {function: avg, field: amount, window: 30d, resolution: 1d}
        captured_30d: {function: sum, field: captured, window: 30d, resolution: 1d}
        refunded_30d: {function: sum, field: refunded, window: 30d, resolution: 1d}
      device:
        count_10m: {function: count, window: 10m}
        count_1d: {function: count, window: 1d, resolution: 1h}
        declines_1h: {function: count, window: 1h, where: "event.declined"}
        cards_1d: {function: count_distinct, field: card, window: 1d, resolution: 1h, cap: 25}
        accounts_30d: {function: count_distinct, field: account, window: 30d, resolution: 1d, cap: 25}
        first_time: {function: first, field: time, window: lifetime}
    feature_sets:
      scorer: {keys: [account, card, card_merchant, merchant, device]}
    decisions:
      authorize:
        target: append
        require:
          - {condition: "!state.card_blocked", reason: card_blocked}
          - {condition: "aggregates.card.open_spend_today + event.amount <= state.card_daily_limit", reason: card_limit_exceeded}
          - {condition: "aggregates.open_spend_today + event.amount <= state.daily_limit", reason: account_limit_exceeded}
        on_decline: {declined: "true"}
      capture:
        target: event
        parameters: {amount: {type: int, min: 1}}
        require:
          - &not_declined {condition: "!event.declined", reason: charge_declined}
          - &within_hold {condition: "params.amount <= event.amount - event.captured - event.released", reason: exceeds_hold}
        update: {captured: "event.captured + params.amount"}
      reverse:
        target: event
        if_missing: reject_event
        parameters: {amount: {type: int, min: 1}}
        require: [*not_declined, *within_hold]
        update: {released: "event.released + params.amount"}
      refund:
        target: event
        parameters: {amount: {type: int, min: 1}}
        require:
          - {condition: "params.amount <= event.captured - event.refunded", reason: exceeds_refundable_amount}
        update: {refunded: "event.refunded + params.amount"}
      label_fraud:
        target: event
        update: {fraud: "true"}
      set_daily_limit:
        target: key
        parameters: {limit: {type: int, min: 0}}
        update: {daily_limit: "params.limit"}
      block_card:
        target: key
        key: card
        parameters: {blocked: bool}
        update: {card_blocked: "params.blocked"}
