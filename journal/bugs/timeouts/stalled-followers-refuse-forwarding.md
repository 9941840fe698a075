# Stalling followers failed the writes of a client that could not reach the owner

**Found by** an independent test of requests.

**Symptom.** A client was cut off from one node, and the other two stalled for 40% of the time. Every write to that node's partitions failed with `no_quorum`, although all three replicas worked.

**Cause.** A follower that stalls or settles redirects writes, because the owner answers sooner. The client could only alternate between the two followers.

**Fix.** Such a follower redirects each write once, and forwards it if it returns. It recognizes the write by a checksum of its body, in a table of 512 slots per partition.

| Option | Result |
|---|---|
| A flag in the request | Rejected: it needs a new feature level and new clients |
| Forward a connection's writes for some time after a redirect | Rejected: an append with features has a session of its own, and clients that reach the owner would be forwarded meanwhile |
| Recognize the repeated write | Chosen. A client that reaches the owner never repeats a write there, so its route is unchanged |

**Test.** `StalledForwarderTest`.

**Cost.** Such a write takes up to three attempts. A follower that keeps up computes no checksum.
