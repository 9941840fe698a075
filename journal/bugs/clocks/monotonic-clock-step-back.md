# A backward step of the monotonic clock stopped a node

## How it showed

The previous release's fault suite found it, and its manual asked for a restart. The node's timers stopped for the length of the step, and it refused reads.

## Cause and fix

Every deadline was an instant of `System.nanoTime`. The node, its storage and the client now read `MonotonicClock`, which continues from its last reading when its source goes back.
The time that it loses then shows against the wall clock, which voids the proofs of bounded-stale reads as before.

Two libraries keep their own deadlines. Netty's event loops now get the same clock (`ClockedEventLoop`), and `PeriodicTask` schedules its tasks again after a step. A run of real
processes found the first: Netty fired the acceptor's handshake timeout at once, so the node served its old connections and accepted no new one.

## Tests

`ClockScenariosTest.keepsServingAndElectingAfterMonotonicClocksStepBack` replaces the test of the refusal; `MonotonicClockTest` and `PacedEventLoopTest` cover the parts. The simulator capped such a
step at 500 ms, and now steps back by a day. The fault suite now also steps both clocks back together.
On real processes, the monotonic clocks of two nodes went back by 30 minutes. They stayed healthy, served without the third node, let it rejoin, and stopped on SIGTERM.

## Cost

Each reading of the clock reads two volatile fields, and one per millisecond writes one. The effect on throughput was not measured.
