# Small decisions took several times the memory budget

- **Found** by an independent test of the memory bounds: a schema with 3,000 state defaults took 6 GB with a budget of 1 GiB.
- **Cause.** An outcome holds the key's whole state, with its defaults, and is stored twice. Admission weighed only the request, and an admitted decision was logged whatever had happened to memory since.
- **Fix.** The defaults of state, mutable fields and parameters count in the shard's `RecordBudget`, which bounds the outcomes between lookup and commit. Stored values already did.
  Just before it logs a decision or a guarded append, the owner refuses it with `overloaded` if the reserve of memory or disk is used up, or checkpoints are behind.
- **Test.** Both cases of `LargeOutcomesTest` failed before the fix.
- **Elsewhere.** A plain append stores no defaults, and its deltas are part of its weight.
- **Cost.** Two checks per decision. No log entry changes.
- **Run.** On real nodes with a budget of 1 GiB, 4,000 guarded appends with 3,000 defaults of 250 bytes reached a sampled peak of 1,865 MiB before, and 1,330 MiB after. The 6 GB were not reproduced.
  With 24 partitions and nine callers for 50 s, the peak was 1,397 MiB; no node exited, and the cluster was healthy afterwards. [The budget](../../../docs/operate/operations.md#the-memory-budget) is where refusals begin: admitted writes may use an eighth more, and committed ones are still applied.
