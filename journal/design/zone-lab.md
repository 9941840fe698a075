# Zone lab

## Problem

Latency targets are stated for three zones 2 ms apart, and the promises must hold under cuts. Both have to be
reproduced on one machine whose kernel has no netem (`tc` answers "Specified qdisc kind is unknown"). At the goal rate
the delay has to carry about 500 MB/s and 300,000 packets/s on 3 cores, without adding a tail of its own.

## How to delay packets

Measured beforehand with C prototypes: three open-loop TCP flows in a ring, 16 KiB messages, 150 MB/s, round trip in ms.

| Option | p50 | p99.9 | Verdict |
|---|---|---|---|
| wirefilter | 112 | 151 | Saturates at 137 MB/s, and loses large packets |
| TCP proxy | 2.4 | 4.8–9.5 | Changes addresses, and terminates TCP, so a cut does not look like one |
| TUN delay line, MTU 65000 | 2.4 | 6.0–12 | Chosen. With default TCP buffers p99 was 53–107 ms; 4 MiB buffers removed that |

## Java or C

A C program would need a compiler on every machine that runs the demo, so we wrote the delay line in Java with the
foreign function API, and measured whether that is enough. The method is the ring above, driven by a throwaway C program:
three runs of 2 s, with the traffic and the delay line together on 4 vCPUs of a shared AMD EPYC virtual machine (load
average about 10).

| Traffic | Packets/s | p50 | p99 | p99.9 | Cores |
|---|---|---|---|---|---|
| 100 B, 1,500 messages/s | 3,000 | 2.30–2.36 | 2.9–7.0 | 3.8–9.3 | 0.2–0.3 |
| 16 KiB, 150 MB/s | 19,000 | 2.26–2.31 | 2.5–3.8 | 3.1–7.7 | 1.0 |
| 16 KiB, 500 MB/s | 71,000 | 2.39–2.56 | 3.1–3.9 | 3.8–6.8 | 1.4 |
| 256 B, 150,000 messages/s | 207,000–230,000 | 14–18 | 34–37 | 40–46 | 1.4 |

At 150 MB/s Java is no worse than the C prototype, which used 1.2 cores. The last row says little about the delay line,
since the nine traffic threads competed with it for the 4 vCPUs. One TCP flow of 100,000 messages/s queued too (p50 6–24
ms); we did not find out where. To measure one delay thread alone, we sent it 1,600-byte UDP packets, whose nominal
one-way delay is 1 ms:

| Packets/s | p50 | p99 | p99.9 | Lost | Cores |
|---|---|---|---|---|---|
| 100,000 (160 MB/s) | 1.06–1.07 | 1.2–1.9 | 1.5–3.5 | 0 | 1.0 |
| 150,000 (240 MB/s) | 1.12–1.17 | 11–48 | 12–49 | 0 | 1.0 |

So each of the three threads carries its third of the requirement, and saturates near 150,000 packets/s. We did not run
all three at that rate at once. Java stays.

## Idle polling

A halted vCPU is slow to wake, so `benchmarks/run --poll-idle-cpus` runs a `SCHED_IDLE` thread on each CPU. The first
attempt made things worse. Nodes and the delay line run in their own sessions, and with autogroup scheduling the kernel
divides a CPU between sessions before it looks at a thread's policy. Giving the pollers' session nice 19 fixed that.
Round trip in ms, three runs as above:

| Polling | p99.9, 1,500 messages/s | p99.9, 150 MB/s | p50 and p99.9, 500 MB/s |
|---|---|---|---|
| none | 3.8–9.3 | 3.1–7.7 | 2.4–2.6 and 3.8–6.8 |
| `SCHED_IDLE` and `sched_yield` | 3.4–6.6 | 6.3–8.1 | 3.1–5.3 and 14–49 |
| the same, with autogroup nice 19 | 2.4–2.8 | 2.8–4.1 | 2.4–2.5 and 5.7–17 |

It helps while CPUs are mostly idle and did not when they were busy, and it occupies the whole machine, so it is off by
default.

The last CPU handles the disk's interrupts, and a profile showed client threads there running in bursts of 6 to 17 ms. We first concluded that the host's stalls
came from polling all CPUs, but they went on with one CPU idle. p99.9 in ms at 250,000/s, in two series an hour apart:

| Polling | First series | Second, with TLS |
|---|---|---|
| None | 10.5 | 11.9 |
| All CPUs, with clients on the last | 26.3, 23.8 | |
| All but the last, which stays idle | 12.9, 15.3, 14.8 | 12.6 |
| All CPUs, with nothing else on the last (chosen, for its lowest p50) | | 12.9, 11.5 |

Without polling on the nodes' CPUs, p50 rose from 5 to 9 ms while the host was busy.

## A device for the clients

With one TUN device per zone, [600 light clients](many-clients.md) that sent across zones filled its queue, and replication waited behind their packets. No real network has that bottleneck at these rates.
A routing rule now gives all packets from or to a client a second device. The zone's thread takes turns between the two, so replication keeps half of it. Clients' packets get the same delay as before, and still queue above about 150,000 per second and zone.

A second thread per zone would need three more CPUs. A delay in the kernel would be cheaper, but this one has neither netem nor `fq`.

## Addresses

A private range such as 10.0.0.0/8 follows the default route once the lab has stopped, so a client with an old
`cluster.json` would send card traffic off the machine. The lab uses addresses in 127.0.0.0/8 with `route_localnet`
instead. Its routes are in the host's local table and vanish with its devices.

## Telling clients from nodes

The most revealing cut separates a zone's nodes from the other nodes while clients still reach them. Ports cannot tell
the two apart, since nodes and clients connect to the same one. Binding nodes' connections to a second address would
leave the HTTP gateway, a client inside the node, on the wrong side of the cut. So each zone's clients have a namespace
and an address of their own, routed through the zone's namespace, and every rule matches on addresses alone.
