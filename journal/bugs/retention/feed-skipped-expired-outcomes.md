# A lagging feed consumer missed approvals without a sign

**Symptom.** A consumer stopped for longer than the retention. On real processes its cursor then passed 20 of 40 approvals of guarded appends, and the page looked like any other.

**Cause.** The node already sent the number of expired outcomes, so that the cursor could count them. The client dropped that number.

**Fix.** A page that would take a given cursor past an expired outcome fails with `outcomes_expired`. With `skip_expired` the same page is returned, with `expired_count`. The check is one sum for each page.

| Question | Options | Chosen |
|---|---|---|
| How does a node recognize a client that reports the gap? | A flag in `HELLO` would have to reach the processor. A new trailing field is refused by nodes of 0.3.0. | The request's last byte is 2, which those nodes read as `true`. |
| May a client of 0.3.0 skip from count 0, where it may have no cursor? | A cursor has count 0 in every partition that was empty when it was stored, so this would keep the bug. | No. It gets `invalid_token`, and `velocity outcomes --skip-expired --limit 0` gives it a cursor. That page has no outcome which the operator would have to process. |
| Is the second page of a first pass exempt? | The cursor could hold each partition's count at its start. But a consumer that stops after one page then misses retained outcomes in silence. Their expiry times are deleted with them. | No. Such a pass gives `skip_expired`. |

**Tests.** `OutcomeExpiryTest` for Java and HTTP, and `FeedExpiryTest` for a client of 0.3.0. The example `RefundService` and the load generator's audit need only refunds, whose outcomes never expire, and so skip.
