# A survivor stayed unverified because its log named no voters

**Found** by an independent test of replication.

**Symptom.** A node returns from a copy that precedes moves in two zones, and the other two holders are empty. After `accept-data-loss` they serve from its log, but it stays `unverified` without end, also after a restart.

**Cause.** A log names no voters before its first move, so each replica assumes those of the map with which it opened. The survivor had its old map, and waited for a [replacement of its deleted voters](slow-survivor-given-up.md#moves-in-two-zones).
The others had the current map, and saw nothing to replace.

**Fix.** An owner whose log names no voters, although a move has completed, appends its own. They are the voters that elected it, so no quorum changes.

**Elsewhere.** The entry also corrects a survivor that precedes only one move, and assumes one deleted voter.

**Test.** `SlowSurvivorTest.verifiesASurvivorWhoseLogNamesNoVoters` failed before. On five real processes, the cluster now becomes healthy.

**Cost.** One log entry, in a format that release 0.2.0 reads.
