# schema.yaml as far as release 0.3.0 can express it, for comparisons. Its aggregates cannot read an event's time or an
# expression, so the caller also sends event_time and amount_squared. A limit can cover only the primary key.
streams:
  transactions:
    retention: 120d
    fields:
      card: {type: string, sensitive: true}
      merchant: string
      amount: {type: int, min: 0, max: 999999999999}
      account: {type: string, sensitive: true}
      device: {type: string, optional: true}
      country: string
      channel: string
      event_time: timestamp
      amount_squared: {type: int, min: 0}
    mutable_fields:
      declined: {type: bool, default: false}
      fraud: {type: bool, default: false}
      captured: {type: int, min: 0, default: 0}
      released: {type: int, min: 0, default: 0}
      refunded: {type: int, min: 0, default: 0}
    primary_key: card
    # A benchmark gives a card months of charges within minutes, so the limits are high enough to approve over 95%.
    state:
      blocked: {type: bool, default: false}
      daily_limit: {type: int, min: 0, default: 10000000}
      daily_count_limit: {type: int, min: 0, default: 2000}
    composite_keys:
      card_merchant: [card, merchant]
    aggregates:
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
        avg_amount_squared_30d: {function: avg, field: amount_squared, window: 30d, resolution: 1d}
        max_amount_90d: {function: max, field: amount, window: 90d, resolution: 1d}
        declines_1h: {function: count, window: 1h, where: "event.declined"}
        declines_1d: {function: count, window: 1d, resolution: 1h, where: "event.declined"}
        declines_7d: {function: count, window: 7d, resolution: 1d, where: "event.declined"}
        merchants_1d: {function: count_distinct, field: merchant, window: 1d, resolution: 1h, cap: 100}
        countries_7d: {function: count_distinct, field: country, window: 7d, resolution: 1d, cap: 25}
        devices_30d: {function: count_distinct, field: device, window: 30d, resolution: 1d, cap: 25}
        online_spend_1d: {function: sum, field: amount, window: 1d, resolution: 1h, where: "event.channel == 'online'"}
        last_country: {function: last, field: country, window: 90d}
        last_amount: {function: last, field: amount, window: 90d}
        last_time: {function: last, field: event_time, window: 90d}
        first_time: {function: first, field: event_time, window: lifetime}
        approved_spend_today: {function: sum, field: amount, window: day, time_zone: UTC, where: "!event.declined"}
        released_today: {function: sum, field: released, window: day, time_zone: UTC}
        approved_count_today: {function: count, window: day, time_zone: UTC, where: "!event.declined"}
      account:
        count_1h: {function: count, window: 1h}
        count_1d: {function: count, window: 1d, resolution: 1h}
        approved_spend_1d: {function: sum, field: amount, window: 1d, resolution: 1h, where: "!event.declined"}
        approved_spend_30d: {function: sum, field: amount, window: 30d, resolution: 1d, where: "!event.declined"}
        declines_1d: {function: count, window: 1d, resolution: 1h, where: "event.declined"}
        cards_7d: {function: count_distinct, field: card, window: 7d, resolution: 1d, cap: 25}
        countries_1d: {function: count_distinct, field: country, window: 1d, resolution: 1h, cap: 25}
        last_time: {function: last, field: event_time, window: 90d}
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
        first_time: {function: first, field: event_time, window: lifetime}
      card_merchant:
        count_10m: {function: count, window: 10m}
        count_90d: {function: count, window: 90d, resolution: 1d}
        avg_amount_90d: {function: avg, field: amount, window: 90d, resolution: 1d}
        last_amount: {function: last, field: amount, window: 90d}
        last_time: {function: last, field: event_time, window: 90d}
    decisions:
      authorize:
        target: append
        require:
          - {condition: "!state.blocked", reason: card_blocked}
          - condition: "aggregates.approved_spend_today - aggregates.released_today + event.amount <= state.daily_limit"
            reason: daily_limit_exceeded
          - {condition: "aggregates.approved_count_today < state.daily_count_limit", reason: daily_count_exceeded}
        on_decline: {declined: "true"}
      capture:
        target: event
        parameters: {amount: {type: int, min: 1}}
        require: &is_within_hold
          - {condition: "!event.declined", reason: charge_declined}
          - {condition: "params.amount <= event.amount - event.captured - event.released", reason: exceeds_hold}
        update: {captured: "event.captured + params.amount"}
      reverse:
        target: event
        parameters: {amount: {type: int, min: 1}}
        require: *is_within_hold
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
