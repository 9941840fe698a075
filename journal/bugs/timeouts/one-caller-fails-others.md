# One caller of the HTTP API failed the calls of others

**Found** by independent tests of recorded histories, of the clients, and of roles and guards. All callers of a node's HTTP API share one Java client.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Beside a caller with `timeout_ms=1`, 45% of the events of one with 40 ms were refused | Any timeout of up to 500 ms halved the partition's one limit | Each doubling of the timeout has its own limit | `ShortTimeoutTest.limitsNoRequestWithAnotherShortTimeout` |
| A cursor or a recorded reason of 70 KB closed the shared connections at every resend, and hung `import` | Each call checked only some members | `Submitter` refuses any request beyond the frame limit with `too_large` | `ErrorPromisesTest.refusesARequestThatANodeWouldCloseItsConnectionFor` |
| 24 waiting listings made all listings and the feed fail with 429 | A listing held a permit of the feed while it waited | Listings have four permits of their own, and one for each further credential, stream and partition. A page counts against the budget of responses from its arrival | `EventListTest.servesListingsAndTheFeedWhileManyListingsWait` |
| Waiting feed reads could do the same to other streams | The permits were shared | Each credential and stream may always run one | `FeedCallLimiterTest` |
| A feed read took up to twice its timeout | The timeout began again after the wait for a permit | It gets the rest | `FeedCallLimiterTest` |

The first fix gave listings no limit at all. An independent test then showed that 100 large ones queued their pages ahead of other callers' answers, and made those time out.

A limit per credential instead of per timeout was rejected: without credentials all callers have the same one.

**Cost.** A client whose timeouts vary by more than twofold has several limits, which each learn of a stall separately. The listings of one key run four at a time.
The feed's memory is bounded by one further page for each credential and stream.
