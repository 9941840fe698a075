streams:
  transactions:
    fields:
      card: {type: string, sensitive: true}            # stored and printed only as a keyed hash
      merchant: string
      amount: {type: int, min: 0, max: 999999999999}   # minor units of the settlement currency
    mutable_fields:
      refunded: {type: int, default: 0}
      declined: {type: bool, default: false}
      reversed: {type: bool, default: false}
    primary_key: card
    aggregates:
      card:
        count_5m: {function: count, window: 5m}
        spend_5m: {function: sum, field: amount, window: 5m}
      merchant:
        count_5m: {function: count, window: 5m}
        spend_5m: {function: sum, field: amount, window: 5m}
    decisions:
      refund:
        target: event                # an unknown event declines with reason event_not_found
        parameters: {amount: {type: int, min: 1}}
        require:
          - &not_declined {condition: "!event.declined", reason: charge_declined}
          - &not_reversed {condition: "!event.reversed", reason: charge_reversed}
          - {condition: "params.amount <= event.amount - event.refunded", reason: exceeds_refundable_amount}
        update: {refunded: "event.refunded + params.amount"}
      cancel_refund:                 # the payout of an approved refund failed, so the amount is refundable again
        target: event
        parameters: {amount: {type: int, min: 1}}
        require:
          - {condition: "params.amount <= event.refunded", reason: exceeds_refunded_amount}
        update: {refunded: "event.refunded - params.amount"}
      decline:                       # the issuer or a fraud rule refused the charge; count_5m and spend_5m keep it
        target: event
        require: &is_open
          - *not_declined
          - *not_reversed
          - {condition: "event.refunded == 0", reason: charge_refunded}
        update: {declined: "true"}
      reverse:                       # the merchant released the charge before it settled
        target: event
        require: *is_open
        update: {reversed: "true"}
