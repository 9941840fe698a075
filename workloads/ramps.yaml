# The rate rises from a tenth of `rate` to all of it in 5 s, falls as fast, and repeats that.
ramp_depth: 0.9
ramp_period: 10s
