# Callers give up after 25 ms and retry at once, up to three times.
attempt_timeout: 25ms
max_attempt_count: 4
