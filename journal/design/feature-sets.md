# One call for an append and the features of all its keys

## Problem

A scorer needs the values of five keys as they were before its event, in the time of one append. The card, the account and the pair of card and merchant live in the event's partition. The merchant and the device live in
other partitions, and receive the event later, as a delta. No value may include the event itself, also after a retry or a failover.

## Secondary keys: two designs, both built

| | A. Gather beside the commit (chosen) | B. Take the values just before the delta |
|---|---|---|
| How | The receiving shard queries the key's replica in its zone when the request arrives | The query waits at that replica, which answers just before it applies the event's delta |
| Why the event is excluded | The reply names the last applied offset of the event's partition | By construction |
| Critical path | One commit | Two commits, in sequence |
| p50 | 6.7, 4.4, 4.6 ms | 10.9, 9.5, 8.9 ms |
| p99 | 54.5, 20.1, 11.7 ms | 44.6, 20.6, 16.6 ms |
| Keys missing at the timeout of 15 ms | 0.6%, 0%, 0% | 6.2%, 3.9%, 2.1% |
| Staleness, p99.9 | 133, 32, 21 ms | 22, 20, 21 ms |

Three runs of each, not alternated: zone lab with 2 ms between zones, 1,000 calls/s, 5,000 cards, C1 only, on a busy machine, with no violation. The tails are mostly the machine's. The medians differ by the second commit.
CPU time was equal, but polling dominates it at that rate, so the runs say nothing about the cost per call.

B gives fresher values: it includes every earlier event of the same partition. It doubles the median, though, and a scorer cannot use a missing key. Its code is commit 2fd6e1cd, which the next commit reverts.

## Other choices

| Question | Choice | Rejected, without building it |
|---|---|---|
| Primary and local keys | Every replica evaluates them before it adds the event, and keeps them for retries | Only the owner: after a failover, a retry could not get the first answer's values |
| The answer | The engine's bytes, which the client decodes on use and the HTTP API turns straight into JSON | A map per key, which allocates an object for each of 60 values |
| Where the call waits | In a `FeatureCall` in place of the session, on the receiving shard | In the owner, whose zone may not be the client's |

## Roofline

Three replicas apply five keys at about 3 µs each. With two gathers and the answer, that adds about 14 µs to the 27 µs of a plain guarded append: about 41 µs.

On four shared CPUs of a busy machine, with 100,000 cards of 90 days and 15,000 calls/s, a call cost 175 to 182 µs. That was before the window store prefetched local keys.

| Part | µs per call, all nodes |
|---|---|
| Apply: adding the event 32, evaluating the own keys 30, deltas 15, the guard 10, other 9 | 96 |
| JIT compiler | 29 |
| Checkpoints | 10 |
| Gather and answer | 7 |
| Log | 4 |

With that prefetch, and 50,000 cards, it cost 149 µs: apply 61, the JIT compiler 30. Both runs overloaded the machine and missed the latency limit, so they only rank the costs.
The second showed 2.7 µs of exceptions in `EntryPacker`, whose template does not fit a guard with the state of a local key. It now gives up once per entry; those rows are still not packed.

The gather is not the bottleneck. The lookups and the evaluation of windows on three replicas are.

## Wrong guesses

| Guess | What happened | Change |
|---|---|---|
| A replica without proof can pass a query to another | A replica that is cut off reaches nobody | It returns the query, and the origin asks the next zone |
| After an idle period, the query can wait for the first round | The event's own delta often arrives first, and the key is missing | A preliminary reply, and rounds for a minute after the last query |
| The own keys can be read when the wait ends | The replica may have moved to another node by then | They are read when the append is answered |
| An unknown set can be refused on arrival | The retry of a stored event was refused after its set had been dropped | The owner refuses it, after the check for a duplicate |
