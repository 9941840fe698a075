# A write that a node hashes passed the check of offsets

**Symptom.** After a rollback of two disks, a client without the grant `hash_key` got lost decisions approved again. A client with the key was refused.

**Cause.** Writes wait for the [check of their partition](../../design/epoch-history.md#callers-as-witnesses). This client does not know a write's partition, so its writes raced with the report of the loss.

**Fix.** While any check is pending, the client first asks a node for the write's partition. The write then waits like any other.

| Option | Why not |
|---|---|
| Wait for every pending check | One replica set without a majority would stop all such writes. |
| Send the pending offsets with the write | It changes the body of every unrouted write, and the node would need the caller's role to report a loss. |

**Test.** `UnroutedRollbackTest` fails if such writes are not held.

**Cost.** One comparison for each request. While a check is pending, each such write takes one more round trip to its node.
