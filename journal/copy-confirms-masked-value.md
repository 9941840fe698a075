# A copy confirms a wrong entry that no current result shows (open)

- **Found by** an independent test of the fix in [copy-confirmed-too-early.md](copy-confirmed-too-early.md).
- **Symptom.** The owner had one wrong bit, with valid checksums, in an amount of a sliding `max`, behind a larger, older amount. A third replica copied it. When the larger amount expired, the two outvoted and overwrote the correct replica, and all answered the wrong maximum without a label.
- **Cause.** `WindowProbes.hashProbes` hashes each key's current results, not its stored entries, and `DigestComparison` counts a copy as independent once the digests agree after a complete pass.
- **Test.** `WindowProbesTest.detectsAWrongEntryBehindALargerOlderMaximum`, expected to fail. It shows the agreement after a complete pass, not the later vote.
