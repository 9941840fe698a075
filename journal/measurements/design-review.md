# Design review

Many features were written in parallel, so helpers were likely to exist twice, and flat packages had grown. A model that
wrote none of the code reviewed it in about half an hour. It read most of the longest files, searched for repeated lines
and helpers, and listed unused members from a `javac` cross-reference of all main and test sources. It did not read
every file. No format changed, and nothing was timed.

## Fixed

| Finding | Change |
| --- | --- |
| Client and server each split frames | One `protocol.FrameBuffer`. It takes `ByteBuf::readBytes` as an argument, so `protocol` needs no Netty |
| Five classes obtained SHA-256, and three wrapped CRC-32C for an array | `protocol.Hashes` |
| The log and the checkpoints each synced directories, and the server repeated the durable rename | `storage.file.Directories` |
| The load and fault reports configured the same JSON mapper | `testkit.ReportJson` |
| `storage.checkpoint` also held file primitives and backups | `storage.file` and `storage.backup`. 21 of the 130 package-private declarations that stayed became public, most of them the transfer protocol |
| `cli` was one package of 37 classes | `common`, `data`, `admin` and `testing` |
| `LocalCluster` also launched nodes and reported failed starts | `NodeLauncher` |
| `Replica` also accepted, relayed and refused delta batches | `DeltaBatchRouter` |
| 12 methods had no caller, or only such methods as callers | Removed |
| `victim`, `survivor` and `spareChunks` | `killedNode`, `failingNode`, `runningNode`, `LAGGING_NODE_ID`, `persistedCount`, `freeChunks` |

A search for comments that tell history found none.

## Left

| Finding | Reason |
| --- | --- |
| `processor` has 65 classes in its top-level package | A split into `aggregate`, `format` and `delta` would make 159 of 452 package-private declarations public. They mutate replicated state, which other modules now reach through `PartitionState` |
| `engine` has 50 classes in one package | A split into `read` and `delta` would make 68 of 243 public, and both would form a cycle with `ShardContext` |
| Scrub and purge are in `storage.checkpoint` | Both work on the store's manifest and database, which are package-private |
| `Replica`, `PartitionStore`, `Shard` and `ShardThread` have 360 to 430 lines | The rest of each shares one set of mutable fields or locks. Write admission in `Replica` is the next candidate, but it is on the data path and needs a measurement |
| `NodeConfig` and `ClusterPlan` both give shards three fifths of the CPUs | The rules differ otherwise: a node also counts its partitions, and unpinned local nodes share one machine. `testkit` may not depend on `server` |
| `ThreadPinner` and `Libc` both bind `sched_setaffinity` | Their only shared modules are `protocol` and `client`, which applications embed and which should not make native calls. The shared part is one lookup |
| `testkit` has its own directory deletion and file replacement, and the server's tests their own free-port search | The same module boundary |
| Three small `waitUntil` loops in `testkit` and the tests of `storage` and `server`; similar in-memory logs in the tests of `raft` and `server` | Sharing them needs a test-support module, which would be larger than the copies |
| `FieldArguments` and `EventFormat` both parse integers and booleans | A few lines each, with the error messages of their own input |
| `EventResult`, `ReadResult` and `StateResult` repeat six components | They are the client's public API |
| `Aggregates.getDouble` has no caller | It is public API of the client. No test covers it |
| `KeyDefinition.field()` and the methods of `VelocityClientBuilder` are nouns | Java's conventions for records and builders |
