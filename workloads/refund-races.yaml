# All zones refund one charge in small parts, 2,000 times per second at 250,000/s. Another charge follows every second.
hot_refund_share: 0.8
