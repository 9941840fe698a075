# A key took effect again before a node knew that its quoted binding was lost

**Found** by reading, while [decisions across a data loss](decisions-across-a-data-loss.md) were fixed.

**Symptom.** An earlier release has bound `"r1"`, and that partition accepts data loss. `r1` then takes effect for another card, if its own partition has lost nothing and its node's metadata does not show the loss yet.

**Cause.** Only the metadata made that node search for kept outcomes. It records a loss after the partition has begun to serve.

**Fix.** Every such call already reads the quoted binding, in the client or in the node, and so sees its timeline. After a loss, a call with an unbound key first sends a `BIND` of the quoted spelling (`LostQuotedBindingCheck`).
That partition searches for kept outcomes, and stores nothing. A node of 0.2.0 would store it, so the read's answer says whether feature level 2 is active.

**Test.** The client's `DecisionTest.repeatsALostQuotedBindingFirst` fails without the fix. On six real processes that were upgraded from 0.1.0, with calls that waited for the recovery, 3 of 120 keys refunded a second card before the fix, and none with it (one run each).

**Cost.** In a cluster that began before 0.3.0, a new key whose quoted spelling is in a partition that has lost data takes a second read of every partition, one refused write and a confirmation of the schema, permanently.

**Elsewhere.** A [lookup](lookup-without-a-quoted-binding.md) already used the timeline of that read.
