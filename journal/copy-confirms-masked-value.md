# A copy confirms a wrong entry that no current result shows (open)

- **Found by** an independent test of the fix in [copy-confirmed-too-early.md](copy-confirmed-too-early.md).
- **Symptom.** The owner had one wrong bit, with valid checksums, in an amount of a sliding `max`, behind a larger, older amount. A third replica copied it. When the larger amount expired, the two outvoted and overwrote the correct replica, and all answered the wrong maximum without a label.
- **Cause.** `WindowProbes.hashProbes` hashes each key's current results, not its stored entries, and `DigestComparison` counts a copy as independent once the digests agree after a complete pass.
- **Test.** `WindowProbesTest.detectsAWrongEntryBehindALargerOlderMaximum`, expected to fail. It shows the agreement after a complete pass, not the later vote.

## Attempts

**Hashing the stored entries** was implemented and reverted. Each probe also hashed the time and the snapshot encoding of every unexpired entry of `min`, `max`, `first` and `last`.
The test's assertions then passed, as did the 18 test classes of the simulator that finished before the run was stopped, among them `DivergenceTest` and `RandomFaultsTest`. It was not run on real processes. Three problems remained:

- One key can have millions of entries, so the time to apply a digest command had no bound. A probe needs a time range, and the pass a cursor within a key.
- It left out the entries of `count_distinct`, sums and counts. A wrong time in any of them, or a wrong distinct value, also changes only later results.
- It was not shown that correct replicas have equal entries after an upgrade from different checkpoints of a release. A difference would quarantine a healthy partition.

**A copy that never counts as independent** was not implemented. After one repair or replaced disk, every later divergence of another replica would need an operator, which contradicts `DivergenceTest.countsACopyAsIndependentOnceItsWindowsHaveBeenCompared`.
