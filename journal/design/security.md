# Credentials, sensitive fields and HTTP memory

All timings are from a shared 32-core AMD EPYC machine with a load average above 20, so they are noisy. Microbenchmarks are three
rounds of 3 million calls after a warm-up, each variant in a JVM of its own.

## Authorization off the data path

A credential is resolved once, at `HELLO`. The connection then checks each frame before the engine sees it, so `engine` and the
simulator know nothing of roles.

| Caller | Work per request | Time |
|---|---|---|
| Role on `*`, or no authentication | One flag, indexed by the frame's type byte | Not measurable: the compiler removed the loop in two rounds of three |
| Role on one stream | Reads the header and the stream id a second time | 15 to 21 ns |

Revocation closes the connection, from the shard's 100 ms housekeeping, instead of adding a check to each request. HTTP hashes the
bearer text of each request; a cache per connection would need a constant-time comparison, and was not built.

Three holes appeared while listing what each request can reach:

- `READ_OUTCOME` named no stream, and the client filtered the answer. A reader of one stream could have read another's outcomes.
- `include` makes the gateway's client read secondary keys for a caller that may only append.
- An unauthenticated caller could have filled the HTTP buffer budget, so large bodies are authenticated before they are read.

## Where sensitive values are hashed

The client routes by key, so it must be able to compute the partition of the stored value.

| Option | Consequence |
|---|---|
| The node hashes; the client routes by the clear value's CRC | The partition, and the slot that must be stored beside the hash, are unkeyed functions of the card: a stolen disk rules candidates out. |
| The client hashes with one key; the node hashes again with a second and keeps 16 slot bits | Strongest: a credential and a stolen disk together reveal only the slot. But a composite key is routed by the node's bytes, which the client can no longer compute, and the node must rewrite every frame type that carries a value. Not built. |
| **The client hashes, with a key per stream from `WELCOME`** | No node receives the value on the binary protocol, and none does any work beyond testing one byte. The partition is a function of the hash. Fingerprints, composite keys, deltas and backups need no change. |

The price of the chosen option is that a credential holder has the stream's hash key, and keeps it after revocation. With stored
hashes, that allows an offline search: a card range of 10^9 numbers takes under a minute at the speed below (computed, not run). A
hash on the node would slow a holder of `read` down, but not stop it, since a read by the clear value tests a guess.

| Function, on a 9-byte input | Time |
|---|---|
| SipHash-2-4-128, our 50 lines, checked against OpenSSL | 28 to 33 ns |
| HMAC-SHA-256 of the JDK, with SHA extensions | 296 to 353 ns |
| One AES block through the JDK's `Cipher` | 26 to 31 ns |

AES would need CMAC around it and a `Cipher` per thread. A library for SipHash-128 would be a large dependency of the client.

Encoding a 16-digit card takes 29 to 43 ns in the clear and 102 to 173 ns hashed, in the client. The difference beyond the hash is a
round trip through the UUID's string form, which lets every encoder stay as it is. The stored key grows from 9 to 17 bytes.

## The hash key needs a grant

The price above was too high. Every role received the key, a read-only one too, and a test of 0.1.0 searched one card prefix in 30
core-seconds. Only the grant `hash_key` now gives the key, so a client without it cannot compute a partition.

| Option | Consequence |
|---|---|
| A request that returns the hashes of values; the client then routes | Little code, but a caller can build a dictionary of a card range at the speed of batches, and keep it after revocation. Not built. |
| A new frame type that wraps a request and lists the offsets to hash | The node need not parse bodies, but the caller chooses what is hashed, and authorization has to look inside the wrapper. Not built. |
| **The ordinary request with a reserved partition number** | Authorization is unchanged. `UnroutedRequest` copies the body and hashes what the schema calls sensitive, and a client inside the node sends it on. The answer is passed back undecoded. |

A sensitive value of the UUID kind is a hash, and any other is clear, so a body describes itself. That avoids a race in which the key
arrives between encoding and sending. A clear value that looks like a UUID is escaped. A client that has the keys reads one flag
per request.

Three one-shard nodes with TLS served 9 s of `velocity load --rate 5000`, three times each and alternately, on a machine that was short of
CPU. They used 37 to 51 CPU seconds for clients with the key, and 49 to 51 for clients without it; p50 was 2.7 to 4.6 ms and 4.0 to 5.7 ms.
No answer was wrong, nor in a further run in which a node was killed. The highest rate that one node can route has not been measured:
all of its unrouted requests share one I/O thread.

New streams use a standard MAC. Each figure is thread CPU time, as the range of five rounds of 2 million calls in each of three JVMs,
with a load average of 15.

| Variant | One 9-byte input | A 16-digit card, hashed and encoded |
|---|---|---|
| SipHash-2-4-128 | 24 to 33 ns | 74 to 123 ns, 128 bytes allocated |
| HMAC-SHA-256 of the JDK | 233 to 326 ns | Not measured |
| AES-CMAC, encrypting in place | 41 to 64 ns | 125 to 234 ns, 192 to 216 bytes |
| **AES-CMAC with pooled, separate buffers** | 40 to 63 ns | 126 to 169 ns, 128 bytes |

Pooling the buffers removed the extra allocation, but gained no time that could be measured. A card so costs a client about 40 ns more than
with SipHash, and the nodes nothing.

A client of 0.1.0 applies SipHash to every key in the first list of `WELCOME`, and ignores what follows. The keys of AES-CMAC are only
in a second list, so that client refuses to hash for a new stream. Describing the field to it as not sensitive would have allowed a
better message from the node, but it would then send clear values.

A printed hash carries a tag, because all 128 bits of the hash are needed to tell keys apart. The streams of 0.1.0 get no tag:
an application that compares the feed's hashes with stored ones would silently stop matching.

## One process for each node id

Each new connection from a peer used to replace the previous one, so two processes with one id displaced each other for ever. Keeping
the first process is not enough, since the duplicate can connect first after a restart. A peer's `HELLO` therefore repeats the random
process id of its receiver, which only the process at the node's address has been told. That process displaces any other.

## HTTP under a memory cap

One node with a 512 MiB heap and 256 MiB of direct memory received bodies of 16 MiB.

| Bodies | Before | After |
|---|---|---|
| 100 senders of valid batches | 5 answered, 395 refused with 429 | |
| 2 senders of one 16 MiB string, or of 40,000-character member names | Answered | |
| 2 senders of events with 2,700 one-character fields | `OutOfMemoryError`; the node exited | `HttpMemoryTest` passes with 12 senders and a 192 MiB heap |

The budget counted the JSON, on the wrong guess that decoded events take "a few times" as much. A batch above 2 MiB is now decoded
twice: once to validate it, and once more to submit each event and drop it.

Reading the code showed a second gap: any input counted as activity, so a caller that sent a byte every few minutes kept its share of
the budget for ever. A large body or response now has 30 s.
