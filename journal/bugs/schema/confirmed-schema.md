# An outdated schema was trusted

**Found by** an independent test of the clients, and one that followed up its leads.

**Symptom.** A node that was cut off or paused during `schema apply` answered non-retryable 404 and 400 for acknowledged events and outcomes. On six nodes, two nodes with the old
schema confirmed it to the Kafka connector, which stored a new field as 0.

**Cause.** The client, which the HTTP gateway also uses, resolved names against the last schema that it had been told, and believed a node with that same schema.
`refreshSchema` asked any nodes of two zones.

**Fix.** A `PING` to the metadata group is a current read. Its replica waits for a freshness round, and until its shards have that state (`CurrentStateReads`), so the
announcement precedes the answer. `SchemaConfirmer` shares these rounds among the requests of a client.

| Who | Waits for a confirmation |
|---|---|
| Any call | After an unknown stream, key, decision, field or parameter. It is then encoded again. Other local errors hold in every later schema |
| An append, a decision or a read | After a node's `invalid_input` or `unknown_…`. It is repeated if the version has changed |
| `GET /v1/streams`, `connect kafka` for each batch | Always |
| `import` | At its start, and after each read of its input |
| `append`, `decide`, `get` | Before converting the value of a name that the schema lacks |

A call that waits holds its request by a soft reference, because a batch of events with thousands of unknown fields would otherwise fill a gateway's heap. The status page
shows the status without the list of streams.

Without a majority the error is `no_quorum`. A node of 0.2.0 refuses that `PING`, and the client then asks a majority of the group's replicas directly, which can miss only a
version that they have logged but not applied. A Java client of 0.2.0 still trusts its own schema.

**Tests.** `SchemaConfirmationTest` in `client` and in `server`. The original cases, with a cut and with a pause, pass.

**Cost.** Such a refusal takes one more round trip through the metadata group, and is `no_quorum` while that has no majority. `import` and the connector then wait.
