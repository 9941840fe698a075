# A kept decision was confused with that of the other spelling

- **Found by** an independent test of decisions after accepted data loss.
- **Symptom.** Release 0.1.0 had decided `"r1"` for one card and `r1` for another. After the quoted binding was lost, the first retry got `identity_conflict`, and its lookup returned the other card's outcome.
- **Cause.** Without a quoted binding, the client and the node used the unquoted spelling. A search of all partitions returned its first outcome.
- **Fix.** After such a loss, a request with a quoted key first sends a `BIND` of that spelling, which stores nothing and succeeds only if its own target has an outcome.
  That outcome is replayed without a binding of the unquoted spelling. A lookup searches with the given spelling, and prefers its outcome.
  The check of a quoted `BIND` that finds an outcome also searches the unquoted spelling, because one partition can hold both.
- **Test.** Four cases of `LostQuotedBindingTest` failed before the fix. On six real processes, 9 of 41 such retries failed before it, and none with it.
- **Cost.** A new key with quotes whose partition has lost data takes two more refused writes, each with a read of every partition. Its lookup needs every partition.

## Clients that choose the other spelling

- **Found by** reading, and then shown on six real processes.
- **Symptom.** With one binding lost, a Java client of 0.2.0 sent both retries with the same spelling, and 15 of 41 got `identity_conflict`. Such a retry could also bind the unquoted spelling to its own card.
  The other card's retry was then refused through HTTP too, and its lookup returned the wrong outcome.
- **Fix.** If the other spelling's binding may be lost, a `BIND` succeeds whenever its own target has an outcome (`KeptOutcomeCheck.findOwnOutcome`). A partition that has both outcomes replays the one that matches the request.
  A lookup that finds the other spelling's outcome searches all partitions for its own.
- **Test.** Five more cases of `LostQuotedBindingTest` and two of `KeySpellingTest` failed before. On real processes, all 41 retries now replay, and a third card is still refused.
- **Cost.** After accepted data loss in a cluster that began before 0.3.0, the retry of a bound key takes one more read, or three if the other spelling's partition has lost data.

## Only the unquoted binding is lost

- **Found by** an independent test of that fix on six real processes.
- **Symptom.** The request of `"r1"` was retried as `r1`, which bound that spelling to its card. The other card's unchanged retry then got `identity_conflict`, and its lookup returned the wrong outcome, in 8 of 42 pairs.
- **Cause.** The search for kept outcomes accepted the target's quoted outcome, although another target had one with the given spelling.
- **Fix.** While the quoted spelling is bound, such a `BIND` gets `identity_conflict`, as it does without a loss.
- **Test.** `LostQuotedBindingTest.bindsTheUnquotedSpellingOnlyToItsOwnCardIfTheQuotedSpellingIsBound` failed before. On real processes, all 42 unchanged retries now replay.
- **Cost.** That `BIND` takes one more read.
- **Elsewhere.** A `BIND` of the quoted spelling stores nothing. If both bindings are lost, each target replays its own outcome.

## What remains

| Case | Why | Test |
|---|---|---|
| Before `upgrade finalize`, the retry of the quoted key is still refused | An owner of 0.2.0 would store a quoted binding, and knows only the spelling that it gets, so it would decide again | `LostQuotedBindingTest.keepsNoOutcomeOfTheOtherSpellingForABoundKeyAtTheFirstLevel` |
| A lookup by a Java client of an earlier release finds no outcome, or that of the other spelling | It follows the bindings by itself. For a lost one, a node would have to search all partitions in each `READ_BINDING`, which its own search also uses. That was not built | `MetadataLossTest.leadsAnEarlierClientToAKeptOutcomeWhoseBindingWasLost`, expected to fail |
