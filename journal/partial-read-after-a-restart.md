# A restarted replica refuses a partial read with an offset that it reflects

**Found** by an independent test of [partial reads with `readYourWrites`](partial-read-of-an-own-write.md) on real processes. **Open.**

**Symptom.** A client's last write to a source sends the merchant's partition nothing. The source goes down, and all three replicas of the merchant restart. Partial reads then end with `position_not_reached` until the source returns, although every event has arrived. The same holds for that write's token. No answer is wrong.

**Cause.** A replica holds a source's announced offset only in memory. After a restart, `PendingNotices.reflectsOffset` knows only the offset of the last delivered delta, and cannot tell a later write without a delta from one whose delta is missing.

| Fix | Why it was not built |
|---|---|
| The client repeats the read without its offsets | It can omit an own write again, which is a wrong answer. |
| The client sends only the offsets of writes that concern the key | It does not know the secondary keys of the event that a decision corrects. |
| Each partition logs the announced offsets of its sources | It needs a new command and checkpoint field, and log entries in idle partitions. It is the fix that is left to try. |

**Test.** `PartialReadTest.acceptsAReflectedTokenOfTheMissingSourceAfterARestart` is an expected failure.

**Workaround.** A partial read without a token, from a client without `readYourWrites`, is answered.
