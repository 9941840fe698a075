# TLS

## Problem

250,000 authorizations/s must hold with TLS, a handshake must not stall a shard, and a cluster without TLS must not pay for it.
**That rate has not been measured with TLS.** All figures are from 16 cores of a shared 32-core AMD EPYC machine with a load
average of 38 to 100, where no run held the latency limit, with or without TLS.

## Provider

Two `SslHandler`s in one thread, no sockets, TLS 1.3 with a P-256 certificate. CPU time of both ends together, three alternating
runs, with a throwaway driver.

| | JDK 25 | BoringSSL (tcnative 2.0.85) |
|---|---|---|
| A write of 200 bytes | 2.6, 3.2, 3.1 µs | 2.1, 2.7, 2.7 µs |
| 2,000 bytes | 3.5, 4.4, 4.7 µs | 3.3, 2.4, 3.4 µs |
| 16,000 bytes | 8.7, 7.9, 12.1 µs | 6.8, 5.0, 7.2 µs |
| Heap allocated per write, with the driver's | 3,952 bytes | 1,160 bytes |
| Handshake, the 101st to 200th | 5.3, 6.3, 6.8 ms | 1.9, 2.5, 3.0 ms |

The cost is per write far more than per byte, so it follows the packet rate, which write pacing bounds.

`benchmarks/run --rate 50000 --warmup 12s --duration 8s --shards 2 [--tls]` in the zone lab, alternating, with
`-Dio.netty.handler.ssl.noOpenSsl=true` for the JDK. No run had a violation.

| | Plaintext | JDK | BoringSSL |
|---|---|---|---|
| CPU of all nodes per authorization | 60, 63, 56 µs | 54, 63, 68 µs | 76, 64, 55 µs |

This decides nothing: a starved process sends larger batches, so the figure fell as the machine's load rose. The share of TLS
frames in CPU profiles of the shard threads at 50,000/s on loopback depends less on that:

| | JDK | BoringSSL |
|---|---|---|
| Three nodes, one provider after the other, after 30 s of traffic | 15.3, 15.5, 13.7% | 13.3, 13.9, 13.0% |
| One node, both clusters at once, after 20 s, load average near 100 | 11.0% | 19.8% |

The second row contradicts the first. Its BoringSSL node got a third of the other's samples; the cause was not found.

Nodes use BoringSSL, for its handshakes, which one thread runs for all clients, and for allocating less. On the data path the
expected large advantage was a wrong guess: the JDK's AES-GCM intrinsic is close. The client artifact therefore stays on the JDK
and gains no dependency. The command line has the node's class path, so the load generator uses BoringSSL.

## Design

These choices were reasoned, and their alternatives were not built.

| Choice | Instead of | Why |
|---|---|---|
| An outgoing peer channel moves to a handshake thread and back; an incoming one reaches its shard after `HELLO` | `SslHandler`'s delegated tasks | Not every step is delegated, and the first handshake loads many classes. Moving the channel is the same for both providers. |
| The TLS handler is simply absent without TLS | A wrapper around writes | Established plaintext connections run the same code as before. |
| A node is identified by its host in a subject alternative name | A URI with cluster and node id | Any CA issues host certificates. The price is that nodes on one host are not told apart. |
| Plaintext is detected and refused in its own protocol | Closing the connection | The caller sees the cause. |
| Files are compared by content every second and validated together | A file watcher or a signal | Works with swapped symbolic links, and when the key is replaced after the certificate. |
| A checkpoint is fetched through a JDK `SSLSocket` | A Netty channel | That side already uses a blocking socket. |
| Local clusters run `keytool` | netty-pkitesting | It would put Bouncy Castle on the product's class path. |

One read can hold several TLS records, and turning `autoRead` off does not stop their delivery. The handler that reads `HELLO`
therefore stays in the pipeline, buffering, until the channel is deregistered.
