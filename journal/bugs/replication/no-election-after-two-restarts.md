# Two restarted nodes elected no owner (open)

**Found** once, in the set-up of `ReconciliationTest`, with nodes in the test's process. Fifty repetitions passed.

**Symptom.** Three nodes of a cluster that was seconds old were stopped together. Node 2 ended first, and nodes 1 and 3 logged that they had no certificate. The test removed records from the stores of nodes 1 and 2, and started those two with their markers.
They connected, but partition 0 had no owner for 60 s. Node 3 had been the last owner. The status was not recorded.

**Cause.** Unknown. The next step is to repeat that order of stops with both replicas' problems from the status.

**Test.** None shows it. Commit `7fb104c3` made that set-up start all three nodes, which avoids the situation and fixes nothing.
