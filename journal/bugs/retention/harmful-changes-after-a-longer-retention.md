# Harmful changes after a longer retention

An independent test of rules and limits removed a stream's retention, and then dropped a lifetime sum with no option. The rollback stayed pending, and a charge above the limit was approved.

**Cause.** `SchemaEffects` compared a window only with the retention that the new version declared.

**Fix.** Each partition reports the time up to which its events have expired, after the members that 0.2.0 reads, and `DeletedEvents` compares each window's cutoff with it.
The retention that serves until the switch counts too. The metadata group sees no events; it assumes the shortest retention of the versions whose text it has.
A Java program could thus still miss a retention that is older than the retained texts, until [a later fix](retentions-of-compacted-versions.md).

**Tests.** `SchemaEffectsTest.namesTheRiskOfEventsThatAnEarlierRetentionHasDeleted` and `SchemaHistoryTest.assumesThatARemovedRetentionHasDeletedEvents`.

**Cost.** While a partition that has deleted events answers from a 0.2.0 node, every drop on that stream needs `--allow-aggregate-loss`.
