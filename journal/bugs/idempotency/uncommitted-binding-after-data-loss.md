# A survivor's uncommitted binding let an idempotency key take effect twice

**Found** by an independent check of a recorded history.

**Symptom.** A cut-off owner logs a binding of a key to card B, which never commits. Its successor binds the key to card A, whose refund is approved in another partition. The successor and its peer lose their disks.
After `accept-data-loss`, the retry for card A gets `identity_conflict`, and the key refunds card B.

**Cause.** The uncommitted entry commits in the new timeline. The [search for kept outcomes](lost-bindings.md) ran only for a key without a binding.

**Fix.** In a partition that has lost data, a binding decides by itself only if its target's partition has an outcome of the key. Otherwise the node fences and searches, as for an unbound key.
An outcome for another target refuses the request, and one for its own target replays, whatever the binding names.

**Elsewhere.** A lookup already asks every partition if a binding leads to no outcome. A partition holds one outcome for each key, so a second target in the same partition was refused already.
[Tokens and cursors](../data-loss/uncommitted-suffix-after-data-loss.md) are affected by the same entries.

**Test.** `MetadataLossTest.prefersAKeptOutcomeToABindingForAnotherCard`; both cases failed before.

**Cost.** In such a partition, a new decision searches every partition in both of its steps instead of only in the first, and a retry takes one more read. A bound key without an outcome is now also refused while any partition is unavailable.
Latency and throughput were not measured.
