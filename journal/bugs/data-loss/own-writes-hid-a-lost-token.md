# A client's own writes hid a lost token

**Symptom.** After a rollback of two disks, a Java client with `readYourWrites` made bounded-stale reads with the tokens of 92 lost writes, on real processes. All 92 were answered, without those events.
Default reads refused the same tokens, and so did both kinds of read after accepted data loss.

**Cause.** A read named the higher of the token's offset and the client's own. Within a timeline the higher one used to imply the lower, but the [gap of a restart](../../design/epoch-history.md) can lie between them.

**Fix.** At feature level 3 the read names both offsets, and the node checks each. A node of 0.3.0 would count them against `partition_count`.

| Option | Why not |
|---|---|
| Name both only if they are 2^30 apart | A lost history that had restarted too can end anywhere in the gap. |
| Send a default read instead | It costs a round trip, and fails in a zone that is cut off. |

**Test.** `RolledBackDisksTest.refusesALostTokenBesideTheLaterWritesOfItsReader`. Its first version could end with `position_not_reached`, since its lost history has a random skip of its own. It now reports the offset first.

**Cost.** Up to 8 bytes and one comparison for each partition of the token, only with `readYourWrites`.
