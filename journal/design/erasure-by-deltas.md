# Who takes an erasure to the other partitions

A composite key that contains the primary key lives in any partition, so all of them need the tombstone. In 0.4.0 the client sent it, and [a killed client left the erasure half done](../bugs/backup/half-done-erasure.md).

| Option | Result |
|---|---|
| A node repeats the client's requests until all partitions have answered | It needs replicated state per erasure, and a client inside the node. The key is readable until it is done |
| A window input that carries the tombstone | The reason against it in [the first design](erasure.md): all eight kinds are taken |
| **A type of delta** | The first design overlooked that a run has a type, with one free code. Order after the key's last delta, exactly-once delivery, backups and the wait of current reads all exist already |

Apply may not ask the feature level, so a command starts the forwarding of a stream. It is logged only before the stream's first erasure, or if it has tombstones: a cluster that never erases has the same log as before.

The command of an erasure sends its own tombstone. The first draft let a cursor send all of them in later commands, which is one mechanism instead of two. But a read with the erasure's token would then not have waited for the delta.
The cursor remains for earlier tombstones, with at most 2,048 deltas per command.

A stream without a composite key may have 100,000 tombstones in each partition. Sending them all when one is added would give each of 72 replicas 2.4 million, so only the newest 200,000 of the cluster are sent.
The new key has no data of the others, and answers for them with empty aggregates instead of `erased`.
