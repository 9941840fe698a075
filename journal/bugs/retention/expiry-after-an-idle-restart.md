# Expiry was late after the restart of an idle partition's owner

- **Found by** a review of the [lag of the retention horizon](../clocks/expiry-under-wrong-clocks.md).
- **Symptom.** A node restarted while a partition was idle, and became its owner. Expiry was then late by the idle time.
- **Cause.** A replica measured elapsed time only from its own start, so the gap since the last entry looked like a jump of the clocks.
- **Fix.** The gap counts as elapsed if both other zones agree with cluster time, and their clocks have run without a step for all of it. `ElapsedTime` accepts the same evidence.
- **Test.** `HorizonLagTest.addsNoLagForIdleTimeThatOnlyItsPeersHaveMeasured`.
- **Cost.** None. If a second zone is down or has also restarted, the gap still adds lag, as any outage does. An idle partition logs an entry every 5 s, or every 10 minutes without a retention.
