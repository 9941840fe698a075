# A quoted idempotency key took effect again for another card

**Found** as a limit of the [fix for quoted keys](quoted-idempotency-keys.md).

**Symptom.** A Java client of 0.1.0 bound `"k"` in a cluster of 0.2.0. After the upgrade, `k` approved a refund of another card through HTTP and through the Java clients of all three releases,
and its outcome lookup gave 404. In a cluster of 0.1.0, the two earlier clients could do the same.

**Cause.** The two spellings are bound in different partitions. Only the current client looked the quoted one up, and only in a cluster of 0.1.0.

**Fix.**

- The first schema version of a new cluster has a mark: `backfillNumber` 1 instead of 0, which has the same effect. No format changes, and backups carry it. Every cluster without it asks for the lookup.
- A current client says in its `HELLO` that it makes the lookup; earlier nodes ignore that byte. For any other client, `QuotedKeyChecks` holds the `BIND` and reads the quoted binding. If there is one, it repeats
  that binding, which compares the stream and the primary key. Nodes bind no new quoted key, so the result cannot become outdated.

No log entry changes. A node of an earlier release still makes no check, so the fix is complete once all nodes are upgraded.

**Test.** `ReleasedDataTest` sends such a `BIND` without a lookup to the data of both releases, and failed for both before. It replaces the expected failure in `KeySpellingTest`,
which put both spellings into one partition and so could not show a check between partitions.

**Cost.** In a cluster that 0.2.0 created, each decision on an event or a key makes one more current read, and needs that partition. A client of 0.2.0 causes two such reads. New clusters and appends are unchanged.

**Run.** On real nodes upgraded from 0.1.0, with TLS, the clients of 0.2.0 and of this release got `identity_conflict` for the other card and a replay for the same one: without credentials, with `hash_key`, and without it, which sends an unrouted `BIND`.
