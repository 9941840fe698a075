# Eight merchants have 5% of the authorizations each.
hot_merchant_share: 0.4
hot_merchant_count: 8
