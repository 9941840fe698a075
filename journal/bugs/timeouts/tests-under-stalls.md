# Tests of real nodes failed when the machine stalled

**Found** in CI, where nearly every run failed another test, and by running the tests of `server` and `cli` while a script stopped all or one of their processes for 30 to 700 ms, every 1.5 s on average.

In each case of the table, the nodes behaved as the manual says, and the test assumed more.

| The test assumed | What a stall does | Now |
|---|---|---|
| No failover unless it causes one | The logs of one CI run had 204 suspicions in in-process clusters, 162 of them under 50 ms | `InProcessCluster` sets `failure_timeout: 1s`. Tests of processes and the simulator keep the default |
| A first write is `applied` | The client sends it twice, and it is a duplicate | Tests of processes assert the sum of both counts or the stored effect, and the label on new ids |
| A raw connection gets only three kinds of notice | `SUSPECTS_CHANGED` can precede any response | It is skipped like the others |
| A retryable refusal names its cause | The last attempt has only milliseconds left, so a pause makes it `overloaded` or leaves it unanswered | `callUntilUndelayed` |
| A refused decision has the refusal's code | A binding that was sent twice gives `no_quorum` | The call is repeated, as the message says |
| A status has every counter and an owner | It lacks a node that is late, and the owner during a handover | The test waits |
| 6,000 concurrent lookups succeed | Refusals by a damaged owner use up the client's budget for retries | Batches of 200 |
| A partial answer lacks only the stopped sources | A source that stalls for 500 ms is missing too | The test waits for an exact answer |

**The warm-up** was the one defect of the product. On starved CPUs even its throttled traffic outran a rebuild, which copied checkpoint after checkpoint until the time limit.
A wait of more than 5 s now stops that traffic. With less than one CPU and pauses, neither version ended in 5 minutes; in three runs each, the new one completed four of the seven steps, and the old one at most one.

**Wrong guess.** Longer timeouts alone. They do not help a retried refusal, because its last attempt is short whatever the timeout.
