# A bound on the failure timeout

## Problem

The timeout followed the last 16 s of delays, and the last eight stalls. Two faults that came 4 and 5 s after a noisy period had gaps of 206 and 329 ms. In a run of 60 faults on `873652da`, the host stole 2 to 13% for 300 s,
and nearly every gap in that time was 250 to 420 ms. Afterwards the gaps were either about 31 ms or about 50 ms. The second group fits the timeout of 45 ms that eight stalls of any length left for minutes.
Eight pauses of 200 ms within 80 s also raised the timeout to 800 ms, on a machine that was healthy between them.

A long stall and a failure look the same for their first 45 ms. No rule can detect every failure by then and also ignore long stalls, so the question is on what evidence to give up the first.

## Options

A model drove `PeerHeartbeats` with one heartbeat per millisecond and random pauses of the peer. The cells are the suspicions in one hour. The last column has pauses of 1 to 20 ms for 1% of the time, and a fault of 200 ms every 8 s.
It gives the share of the time in which the timeout exceeded 45 ms, which should be low.

| The timeout may exceed 45 ms | Log-normal, 0.5% | 2% | 5% | 20% | 1 to 80 ms, 5% | 15% | Raised amid faults |
|---|---:|---:|---:|---:|---:|---:|---:|
| Always, as before | 49 | 86 | 15 | 3 | 3 | 5 | 98% |
| While a leaky bucket of delays is full, which drains in 1 s | 48 | 172 | 221 | 7 | 1,552 | 167 | 1% |
| While the mean interval of delays is under 1.3 s, and until 2 s pass without one | 48 | 164 | 117 | 4 | 930 | 21 | 9% |
| **From a mean interval of 0.8 s, until 2 s pass without one. For 2 s more, one delay resumes it** | 48 | 163 | 39 | 4 | 370 | 10 | 7% |
| The same from 0.6 s | 48 | 172 | 46 | 4 | 524 | 10 | 2% |

With pauses of 1 to 20 ms for 1% or 5% of the time, no row had a suspicion. A delay counts from 10 ms, because a machine with one such delay per second hardly holds the latency limit.
Dense noise ends sooner than 2 s, after eight of its mean intervals.

The price is a suspicion for each long stall of a machine whose stalls are seconds apart. Each of them is caused by a stall and not by an election, and the delay of a failback doubles to 24 s meanwhile.
Random noise has quiet seconds, which the bucket mistook for its end. The chosen rule therefore starts late and stops reluctantly.

Two smaller rules had the same defect. Only stalls that end within 45 ms now raise the timeout to 45 ms, because longer ones get their election anyway. For 500 ms after a suspicion there used to be none at all; now the timeout is 45 ms.

**Tests.** `PeerHeartbeatsTest` required at most 8 suspicions for long stalls every few seconds, which contradicts the bound. It now requires exactly one for each of 120 such stalls, within 45 ms, and at most 8 in an hour of several stalls per second.
A seeded test requires the bound after each of 300 random histories.

## A slow link

The margin of 23 ms exists for pauses of 20 ms. A paused node sends nothing, but one behind a slow link goes on sending heartbeats. Six of them while a reply is due show that it runs, and a margin of 12 ms then suffices.
They count only from the shard that has to reply, because one thread can stall alone.

The owner also keeps appending, so the followers' logs differ at the election. The winner used to learn that from a rejection, although the vote had named the voter's last entry. It now starts there, which saves one round trip.

In the simulator, what the owner receives was delayed, while each node took one write per millisecond. The cells are the median and the worst of 15 seeds, for the followers' writes. Only both changes together were measured.

| Design | Gap with 18 ms | Late | Gap with 100 ms | Late |
|---|---|---|---|---|
| Before | 16.2; 24.1 ms | 128; 134 | 29.5; 36.6 ms | 37; 46 |
| After | 17.2; 20.6 ms | 10; 20 | 17.2; 20.9 ms | 10; 20 |

## At peak

One run at 250,000/s from empty state, with all of these changes, on a quiet machine of 32 CPUs. Each cell has both faults of its kind. No request failed, no answer was wrong, and no election was needless.

| Fault | Gap, ms | Late authorizations | Before: the last 8 of the 20 faults above |
|---|---|---|---|
| Link slower by 100 ms | 23.7, 23.3 | 2,774, 897 | 29 to 72 ms, for delays of 10 ms to 2 s |
| Link slower by 18 ms | 16.4, 16.3 | 2,020, 1,558 | |
| Pause of 1 s | 31.0, 29.9 | 2,598, 2,363 | 30 to 71 ms, for pauses of 30 ms to 10 s |
| Background pauses of 1% for 5 s | 19.1, 19.1 | 1,664, 4,538 | |
| Planned stop | 17.4, 10.1 | 468, 0 | |
| Return | 10.7, 10.6 | 102, 10 | |

Nothing was changed for the return, so its earlier 1.4% in one second, on a host with 1.9% of steal, did not recur and is not explained.

Three nodes and the generator also shared two CPUs of a busy machine, at 8,000/s. Pauses of about 10% of the time for 30 s, 20 s without them, and another 30 s with them had 4, 2 and 0 changes of owner.
