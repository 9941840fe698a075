# Most requests come from one zone.
zone_weights: 7 2 1
