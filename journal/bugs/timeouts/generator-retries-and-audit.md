# The load generator's retries were unbounded, and its audit gave up or took minutes

## Problem

1. With `attempt_timeout`, a refused call waited for its next attempt on the JDK's delay thread, where no client counted it. With paused nodes and
   `max_in_flight=30000` the generator held millions of requests, and then reported their waiting time as the cluster's latency.
2. With a retention, a thread resolves unknown outcomes during the traffic. It shared the final audit's rule of giving up after `audit_timeout`, so an outage of that length
   abandoned the audit before it had begun. It also visited each row once, although a refused write can become unknown through a later attempt.
3. After 10 minutes at 1,000,000/s the audit had not ended after 140 s. Its steps ran one after the other, mostly on one thread.

## Fix

| Question | Choice | Rejected |
|---|---|---|
| Bounding retries | A request with `attempt_timeout` holds a permit of its client until its last attempt has ended | Bounding only the delay queue, which allows twice `max_in_flight` |
| Which rows to resolve | Each failure marks its row, and each pass makes one call per marked row. The final pass scans all rows | Retrying without a limit: one unavailable partition would occupy every slot while other rows expire |
| When to give up | When no request of a step has succeeded for `audit_timeout` | A timeout per request, which a slow but progressing cluster exceeds |

`WorkloadShapesTest.refusesRequestsBeyondMaxInFlightInsteadOfRepeatingThem` failed with 2,994 unfinished requests for a limit of 90, and
`resolvesEveryWriteAfterAnOutageThatOutlastsTheAuditTimeout` with `UNVERIFIED`.

An append that expires while its outcome is unknown stays `UNVERIFIED`: its retry is refused and a read finds nothing, whether it was stored or not.

## The audit's duration

Ten minutes at 1,000,000/s record about 34 million events, 5 million answers and 7 million refunds of 6 million charges. These are single runs on four CPUs of a busy machine.

| Step | Size | Time |
|---|---|---|
| Order and aggregates, on a synthetic history | 34 million events, 6 million answers | 35 s, and 114 CPU s |
| Refunds, on the same history, before they were checked in parallel | 6.8 million | 7 s |
| The feed, from real nodes on the same CPUs | 1.1 million outcomes | 43 s |
| Stored charges, beside that | About 0.4 million | 24 s |

Wrong guess: running the steps concurrently would be enough. It is for the model, but a page of the feed has at most 256 outcomes of each partition and needs the previous page's cursor, and
the charges are scattered over the disk. Reading 13 million records in a minute needs over 200,000 reads per second.

Reading them during the traffic would add that load to the measurement, and would miss what a later restart loses. So these two steps read at least 500,000 records each, and more until `audit_read_time`.
A run with fewer refunds is checked as before on any machine. Every refund's outcome is checked against the model in any case. No run at 1,000,000/s has been timed with this audit yet.
