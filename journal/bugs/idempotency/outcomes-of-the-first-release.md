# Outcomes of guarded appends from release 0.1.0 never expired

- **Found by** an independent test of retention.
- **Symptom.** After an upgrade, the feed listed such outcomes long after their events had expired, and they stayed on disk.
- **Cause.** Their feed records lack the event's time, so a migration puts them into permanent segments. Release 0.2.0 has done so already, so a change of the migration would not suffice.
- **Fix.** Release 0.1.0 refused events more than 10 s ahead of log time, so the outcome's log time plus 10 s bounds its event's time. From feature level 2, the feed omits the outcome once
  that bound has expired, and `ExpiredOutcomeFilter` rewrites the migrated segments without it.
- **Tests.** `FeedExpiryTest.omitsAGuardedOutcomeOfTheFirstReleaseOnceNoEventOfItsLogTimeCanBeRetained` failed before the fix. `MigrationTest.expiresTheOutcomeOfAGuardedAppendWithItsEvent` was an expected failure
  that required the deletion before that bound. It now checks the bound to the millisecond, and that bindings, keyed outcomes and other streams stay.
- **Cost.** Such an outcome outlives its event by 10 s plus the event's delay. Lookups in a rewritten segment take several reads. Each start searches the migrated segments that still have such outcomes.
  A Java client of 0.1.0 is refused at these outcomes as at other expired ones.
- **Elsewhere.** Entries of 0.1.0 that are replayed from the log store their outcomes with their events, and expired already.
