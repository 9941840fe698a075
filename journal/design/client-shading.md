# The client's own copy of Netty

The client of 0.1.0 needs Netty 4.2. The dependency management of Spring Boot 3.5 and of Vert.x 4.5 replaces that with 4.1, and the client then did not load.

| Option | Why not, or why |
|---|---|
| Support Netty 4.1 too | `PacedEventLoop` extends a class that only 4.2 has, and the next major version would bring the conflict back |
| A second, shaded artifact | The default one would still fail, and the benchmarks and fault tests would not run the jar that applications use |
| Shade `velocity-client` itself (chosen) | Every `velocity` command runs the published classes. A node loads Netty twice, once for its embedded clients |

The classes that nodes share with the client expose Netty types, so they moved to the module `transport`, which the client's jar relocates too. No public
signature of the client has a Netty type: `ClientTls` returns the JDK's `SSLEngine`.

A relocated Netty does not find an application's BoringSSL. Without its own copy, the load generator would have fallen back to the JDK's TLS, so the jar includes
it for Linux. A node's embedded clients get their engines from the node's Netty, and their handler treats those as JDK engines. The effect on start time and on
HTTP throughput with TLS was not measured.
