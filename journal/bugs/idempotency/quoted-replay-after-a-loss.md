# After accepted data loss, the retry of a quoted key was a conflict

**Found** by an independent test of the clients.

**Symptom.** Release 0.1.0 had refunded one card under `"r0"` and another under `r0`. After an upgrade and an accepted data loss that took neither, the retry of the quoted key got `identity_conflict`,
although its refund was approved and kept.

**Cause.** After a loss, a node [compares the binding](replaced-binding-in-one-partition.md) by repeating the `BIND`. It always sent the unquoted spelling, which belonged to the other card.

**Fix.** `BindingRenewal` first repeats the spelling whose binding it has found. If a quoted one conflicts, the unquoted one decides as before, because a client can bind that and decide with quotes.

**Test.** `BindingRenewalTest.acceptsADecisionThatMatchesTheBindingOfEitherSpelling` failed before for the quoted spelling.

**Cost.** One more `BIND` after such a conflict.

**Elsewhere.** The client and `RequestRouter.checkQuotedBinding` already repeat the spelling that is bound.
