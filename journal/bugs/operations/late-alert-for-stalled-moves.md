# `VelocityMoveStalled` fired after 60 minutes instead of 30

- **Found by** an independent test of the alert rules, with `promtool`.
- **Cause.** The rule had a range of 30 minutes and a `for` of 30 minutes, which add up.
- **Fix.** It requires running moves now and 30 minutes ago, and no `for`.
- **Test.** `monitoring/alerts-test.yaml` failed before.
- **Cost.** Operators load the new rules.
- **Elsewhere.** `VelocityCheckpointsStalled` took 20 minutes instead of 15, and is corrected too. The ranges of the other rules only smooth a rate.
