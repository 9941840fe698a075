# Baseline

The tag `baseline` is commit `4b86ab0`, the first that runs `benchmarks/run`.
