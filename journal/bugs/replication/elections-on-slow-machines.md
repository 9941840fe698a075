# Elections never ended with a slow fsync or link

- **Found** by an independent check, in which a partition was silent for 51 s after a restart of all nodes on busy machines, and by an independent test that saw no owner over links of 150 to 300 ms.
- **Cause.** The election timeout was a fixed 200 ms, and ran while the vote was being synced. Once an fsync and a round trip together exceeded it, each election deposed the winner of the previous one.
  The run with the 51 s was not repeated at its 40,000/s, so this is a mechanism that produces such a gap, and not a proof that it was the one.
- **Fix.** The timeout starts when the vote is durable. `ElectionBackoff` doubles it after each epoch without a commit, and halves it while an owner lasts. The owner's check of its majority uses the same value.
- **Test.** `SlowGroupTest.commitsAfterARebootOfAllReplicasInTimeProportionalToTheDelays`. With the fix reverted, none of its six cases commits in 20 s.
- **Elsewhere.** The same fixed time kept [learners](learners-on-slow-machines.md) from their promotion and [ownership](ownership-on-busy-machines.md) from returning.
- **Cost.** After failed elections, a second failure is noticed later, until the timeout has decayed. No format changes.

Three real nodes with six partitions, at a load average of about 50 on 32 CPUs, acknowledged every batch of 100 appends in these states, except during the restart. Each state was run once.

| State | Time for a batch |
|---|---|
| Each sync of one node takes 400 ms | 0.1 s; the node has handed over |
| Each sync of all nodes takes 250 ms; 600 ms | 0.3 to 0.5 s; 0.8 to 2.0 s |
| 600 ms, from 1 s after the kill of a node | 3.7 s, then 0.9 s |
| 400 ms, and all nodes restart without markers | The first complete batch after 15 s, then 0.6 s |
| All links are delayed by 75, 150 or 300 ms in each direction | 0.4, 0.7 and 1.3 s |
| The same, from 2 s after the kill of a node | 0.3, 0.8 and 1.9 s |

`safe-to-stop` refused at the one check that met an election, and the kill after each of its approvals left a cluster that served.

A second run, after [the backoff was limited](inflated-election-timeout.md), acknowledged every batch too. In both, a kill over links of 150 ms also changed the owners of partitions that the killed node did not own,
which took about 3 s. That was [fixed later](handovers-over-slow-links.md).
