streams:
  transactions:
    fields:
      card: string
      merchant: string
      amount: {type: int, min: 0, max: 999999999999}   # minor units of the settlement currency
    mutable_fields:
      refunded: {type: int, default: 0}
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
          - {condition: "params.amount <= event.amount - event.refunded", reason: exceeds_refundable_amount}
        update: {refunded: "event.refunded + params.amount"}
