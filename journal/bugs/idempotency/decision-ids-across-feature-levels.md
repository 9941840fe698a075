# Decision ids across feature levels

**Found** by an independent test of restores.

**Symptom.** A stream that was added again after a restore gave its repeated guarded appends new decision ids, so a feed consumer paid twice.

| Order | Ids before | After the restore |
|---|---|---|
| Restore of a backup of level 1, cut of the next backup, new stream, end of that backup | numbered | named |
| Backup, `upgrade finalize`, new stream | named | numbered |

**Cause.** A cluster changed from [numbered to named ids](decision-ids-of-streams-added-after-a-backup.md) at one moment. A backup from before that moment cannot say on which side of it a lost stream was added.
Moving the moment to the cut of a backup does not help: the previous backup is restored if that one fails or is damaged, and a scheduled backup can run before the lost streams are added again.

**Fix.** There is no such moment. A cluster that has run at level 1 numbers for ever: the commit that activates level 2 records that, every backup copies it, and a restore inherits it.
So that the latest file gives the original numbers, such a cluster refuses, at level 2, a file that lists the streams of later versions in another order than that of their numbers.
A file that level 1 accepted in another order stays valid until it gets a new stream.

**Tests.** Four cases of `SchemaHistoryTest`. They replace two that expected the change of rule.

**Cost.** One byte in a backup's settings at level 2. In an upgraded cluster a new stream must be listed below those that were added before, and after a restore the lost streams must be added before any new one.

**Elsewhere.** The refusal of a sensitive primary key after a restore with another secret also [ended at the first backup](decision-ids-of-a-lost-sensitive-stream.md).

**Since 0.4.0,** [these rules end at feature level 3](decision-ids-of-upgraded-clusters.md), and the tests named here are replaced.
