# An unfinished probe quarantined healthy replicas

- **Found by** an independent test of the [comparison of window entries](copy-confirms-masked-value.md).
- **Symptom.** Fast clocks were corrected, and a former owner took over again. Correct replicas were quarantined, and the partition refused all requests.
- **Cause.** `ProbePass` continued inside a large key without checking that its table was still comparable. After log time is set back, replicas hold different expired entries.
- **Fix.** The pass discards that remainder, and counts the table as skipped.
- **Test.** `WindowProbesTest.discardsTheRemainderOfAKeyAfterLogTimeWasSetBack` failed before the fix.
- **Cost.** None.
- **Elsewhere.** The other probes of a pass, and the batches of followers, already had the check.
