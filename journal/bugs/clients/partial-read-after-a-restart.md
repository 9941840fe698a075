# A restarted replica refused a partial read with an offset that it reflected

**Found** by an independent test of [partial reads with `readYourWrites`](partial-read-of-an-own-write.md) on real processes.

**Symptom.** A client's last write to a source sent the merchant's partition nothing. The source went down, and all three replicas of the merchant restarted. Partial reads then ended with `position_not_reached` until the source returned, although every event had arrived. No answer was wrong.

**Cause.** A replica held a source's announced offset only in memory. After a restart it knew only the offset of the last delivered delta, and could not tell a later write without a delta from one whose delta was missing.

**Fix.** From feature level 2, the owner logs the offsets whose deltas it has all applied (`REFLECTED_OFFSETS`): in the entry of each digest command, and when a source has been silent for 500 ms. Checkpoints keep them.
A replica uses one only until it hears that source. The source's next delta and a restore from backup discard it. The command takes no offset, or partitions would log each other's for ever.

| Rejected | Why |
|---|---|
| The client repeats the read without its offsets | It can omit an own write again, which is a wrong answer. |
| The client sends only the offsets of writes that concern the key | It does not know the secondary keys of the event that a decision corrects. |

**Tests.** `PartialReadTest.acceptsAReflectedTokenOfTheMissingSourceAfterARestart` and both cases of `acceptsOnlyTheReflectedTokenAfterAnOutageOfBothPartitions` failed before the fix.

**Cost.** One log entry per partition when a source fails. A digest entry grows by about 10 bytes for each source that has advanced without a delta for it.
The read is still refused for a write since that command if the destination stops before, or together with, the source; nothing then shows that its deltas have arrived.
So is a token from before an accepted data loss of the missing source, which alone knows what it kept.
Both refusals are retryable. `reportsOnlyLoggedSourceOffsetsAndRefusesAnUnloggedTokenUntilItsSourceReturns` shows the first, and that `sources` lists only offsets from the log, which a restart does not lower.

**Elsewhere.** A primary key's tokens depend only on its own log.
