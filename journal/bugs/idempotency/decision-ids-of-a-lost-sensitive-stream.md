# Decision ids of a lost stream that release 0.1.0 added

**Found** by an independent test of restores.

**Symptom.** Release 0.1.0 takes a backup, and adds a stream with a sensitive primary key. After an upgrade, a restore and the same schema,
20 of 20 repeated guarded appends had new decision ids, so a feed consumer would pay twice.

**Cause.** The id is derived from the hash of the primary key. A stream of 0.1.0 uses SipHash, and one that a later release adds uses AES-CMAC.

**No choice of algorithm is right.** After one backup, either 0.1.0 adds the stream and is then upgraded, or it is upgraded and 0.2.0 adds the stream.
The two histories acknowledge different ids, and leave the same backup, secret, schema file and requests.

**Fix.** A refusal. `RestoreOrigin` records that the backup is of 0.1.0, and the cluster refuses a new stream with a sensitive primary key,
as it does [with another secret](decision-ids-of-streams-added-after-a-backup.md). The operator knows the history, and either restores and adds the stream with 0.1.0, or gives `--allow-new-decision-ids`.

The refusal first ended with the cluster's next backup, so a scheduled one ended it unnoticed. It now never ends, and each backup passes it on to its restores.

**Tests.** `ReleasedDataTest.restoresABackup` failed before for 0.1.0. It also checks that the stream is accepted after a backup of 0.2.0.
`SchemaHistoryTest.refusesALostSensitiveStreamAlsoAfterABackupAndItsRestore` failed before. It replaces an expected failure that asked for the old algorithm, which no rule can choose.

**Cost.** One byte of metadata and of a backup's settings at the second feature level. After such a restore, every new stream of this kind needs the option.

**Elsewhere.** A backup of a later release has every stream of 0.1.0, because no node returns to that release, unless it follows accepted data loss.

## After accepted data loss

- **Found by** reading. It was not run on real processes.
- **Symptom.** The only surviving disk is from before 0.1.0 added the stream. After the upgrade and the accepted loss, the stream was added again with AES-CMAC, without a refusal.
- **Fix.** A cluster that 0.1.0 created refuses a new stream with a sensitive primary key once its metadata has accepted a loss. So does its restore from a later backup,
  or from any backup of the first feature level, whose format does not record a loss.
- **Test.** `SchemaHistoryTest.refusesALostSensitiveStreamAfterALossOfMetadataOnlyInAClusterOfTheFirstRelease` failed before.
- **Cost.** In such a cluster, every new stream of this kind needs `--allow-new-decision-ids`, also if nothing of 0.1.0 was lost.
