# Valid records became dead letters while slow clocks were corrected

**Problem.** Three nodes were 10 minutes slow, and a connector waited with 500 current records, as it should. The clocks were then corrected and two nodes restarted, as the manual says.
During the restarts, 64 of the 500 records became dead letters with `time must be at most 10000 ms ahead of the cluster time`. With nodes that were 20 s slow and `clock_tolerance: 1m`, all 500 did.

**Cause.** The client made that refusal retryable only if the request's own connection had a difference at that moment. The owner refuses, but the connection's node compares, at another instant and with its own view of
cluster time. That node reports no difference while it uses its own, corrected clock after a start, for up to 100 ms after a step of its wall clock, or within a tolerance above 10 s. A refusal can also be in flight when the difference ends.
The run did not show which of these applied. The first guess was the step of a wall clock, but the three steps gave no dead letter.

| Option | Result |
|---|---|
| Ignore the node's wall clock when it has stepped | Rejected. A node whose monotonic clock has stopped would accuse every caller, and a restart is not covered. |
| A node keeps a difference for some seconds | Rejected. A restart forgets it, and for HTTP one caller's difference would affect another. |
| Chosen: the refusal is the evidence | If the owner takes a time for too far ahead that is at most 5 s ahead of the caller's clock, cluster time is over 5 s behind that clock. It needs no node's comparison, and works for HTTP. |
| Chosen too: the Java client remembers any node's difference for 10 s | It covers refusals by a retention under fast clocks, where the client does not know the boundary. |

`ClockCorrectionTest` failed before the fix. The cost is on the path of a refusal, apart from one more stage of the future of an HTTP append that has `Velocity-Time`.

**What remains.** An HTTP request that arrives within about 50 ms of the correction of fast clocks can be refused by a retention without the translation. This follows from the code and was not observed.

## Two more defects of the comparison

- `cluster init` failed with `the clocks of nodes [1, 2, 3] differ from the caller's by [15170, 15168, 15168] ms` although all clocks were right, because its request had waited in the socket of a paused node. `HELLO` has no send instant.
  The command now repeats once a request whose refusal took over 1 s (`DelayedInitializationTest`).
- A request for `/healthz`, `/readyz` or `/`, which need no credential, made the status unhealthy with a wrong `Velocity-Time`. Those routes now ignore the header (`CallerClockTest`).
