# A kept decision was confused with that of the other spelling

- **Found by** an independent test of decisions after accepted data loss.
- **Symptom.** Release 0.1.0 had decided `"r1"` for one card and `r1` for another. After the quoted binding was lost, the first retry got `identity_conflict`, and its lookup returned the other card's outcome.
- **Cause.** Without a quoted binding, the client and the node used the unquoted spelling. A search of all partitions returned its first outcome.
- **Fix.** After such a loss, a request with a quoted key first sends a `BIND` of that spelling, which stores nothing and succeeds only if its own target has an outcome.
  That outcome is replayed without a binding of the unquoted spelling. A lookup searches with the given spelling, and prefers its outcome.
  The check of a quoted `BIND` that finds an outcome also searches the unquoted spelling, because one partition can hold both.
- **Test.** Four cases of `LostQuotedBindingTest` failed before the fix. On six real processes, 9 of 41 such retries failed before it, and none with it.
- **Cost.** A new key with quotes whose partition has lost data takes two more refused writes, each with a read of every partition. Its lookup needs every partition.
- **What remains.** Before `upgrade finalize` the retry is still refused, because a node of 0.2.0 would store the quoted binding. Java clients of earlier releases choose the spelling themselves.
