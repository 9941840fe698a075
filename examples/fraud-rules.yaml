# The rules that a fraud team typically starts with. docs/reference/aggregates.md and docs/develop/decisions.md explain every option.
streams:
  transactions:
    fields:
      card: {type: string, sensitive: true}   # stored and printed only as a keyed hash
      merchant: string
      amount: {type: int, min: 0, max: 999999999999}   # minor units of the settlement currency
      country: {type: string, optional: true}
      device: {type: string, optional: true}           # an event without one is skipped for this key
    mutable_fields:
      refunded: {type: int, default: 0}
      declined: {type: bool, default: false}
    primary_key: card
    state:
      daily_limit: {type: int, min: 0, default: 100000}
    composite_keys:
      card_merchant: [card, merchant]
    aggregates:
      card:
        count_5m: {function: count, window: 5m}
        spend_5m: {function: sum, field: amount, window: 5m}
        countries_1h: {function: count_distinct, field: country, window: 1h}
        approved_spend_24h: {function: sum, field: amount, window: 24h, resolution: 1h, where: "!event.declined"}
        approved_spend_today: {function: sum, field: amount, window: day, time_zone: UTC, where: "!event.declined"}
        declines_10m: {function: count, window: 10m, where: event.declined}
        # Append with exclude_current, and compare this with the new charge's country.
        last_country: {function: last, field: country, window: 90d}
      card_merchant:
        small_charges_10m: {function: count, window: 10m, where: "event.amount < 200"}
      merchant:
        count_5m: {function: count, window: 5m}
        spend_5m: {function: sum, field: amount, window: 5m}
        # The refund ratio is refunded_30d / spend_30d. A refund counts at the time of its charge.
        spend_30d: {function: sum, field: amount, window: 30d, resolution: 1d, where: "!event.declined"}
        refunded_30d: {function: sum, field: refunded, window: 30d, resolution: 1d}
      device:
        cards_24h: {function: count_distinct, field: card, window: 24h, resolution: 1h, cap: 100}
    # required_decision: authorize                     # refuses every append that would bypass the limit
    decisions:
      authorize:
        target: append
        require:
          - {condition: "aggregates.approved_spend_today + event.amount <= state.daily_limit", reason: daily_limit_exceeded}
        on_decline: {declined: "true"}                 # the charge is kept, and counts in declines_10m
      set_daily_limit:
        target: key
        parameters: {limit: {type: int, min: 0}}
        update: {daily_limit: "params.limit"}
      refund:
        target: event
        parameters: {amount: {type: int, min: 1}}
        require:
          - {condition: "!event.declined", reason: charge_declined}
          - {condition: "params.amount <= event.amount - event.refunded", reason: exceeds_refundable_amount}
        update: {refunded: "event.refunded + params.amount"}
      decline:
        target: event
        require:
          - {condition: "event.refunded == 0", reason: charge_refunded}
        update: {declined: "true"}
