# A refusal with `erased` bound the idempotency key

**Found** by an independent test of the clients. An independent check of the promises found the second part.

**Symptom.** A refund of an erased card was refused with `erased`. Its idempotency key then had no outcome, but was an `identity_conflict` for every other card.

**Cause.** Only the primary key's partition knows of the erasure, and the client binds the key in another partition first.

| Option | Result |
|---|---|
| Report `no_quorum` first, as for other refusals after a binding | It keeps the promise, but still uses up the key. It remains the fallback. |
| Release the binding afterwards | Rejected. It needs a client that stays alive, and a proof that no concurrent caller has decided with that binding. |
| `READ_STATE` before the binding | Rejected. A credential with only `decide` may not read it. |
| A current read before the binding | Rejected. It adds a round trip between zones to every decision. |
| **`CHECK_ERASURE` with any staleness before the binding** | Chosen. The replica in the caller's zone answers from memory. It needs feature level 4. |

If that read misses an erasure, or before `upgrade finalize`, the call fails with `no_quorum` and says that the key may be bound. Its repetition gets `erased`.

An independent test of this fix found that a client learned the level only when it connected, so a finalized upgrade left every running client without the check. Shards now announce a new level.

**The second part.** After accepted data loss, the search for kept outcomes met the erased outcome of another card, and passed `erased` on, which tells the caller to stop using its own card. Such an outcome now counts as another target's, unless the caller's key is erased in that partition.

**Test.** `ErasureApiTest.leavesTheIdempotencyKeyOfARefusedDecisionFree`, `ErrorPromisesTest.deniesABindingOnlyIfTheCallCreatedNone`, and two cases of `KeptOutcomeCheckTest`, of which one was expected to fail.

**Cost.** A decision on an event or a key makes three requests instead of two, the first inside the caller's zone. Its median latency rose by [about 1.4 ms](../../measurements/cost-of-the-fixes-of-0.5.0.md). Guarded appends are unchanged.
