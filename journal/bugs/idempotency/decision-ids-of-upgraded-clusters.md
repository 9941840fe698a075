# Decision ids of clusters from before 0.3.0

**Symptom.** Two known issues of 0.3.0 gave a repeated lost decision another `decision_id`, so that a feed consumer paid twice: [streams that were added again in another order](decision-ids-of-streams-added-after-a-backup.md),
and [a key that was repeated in the other spelling](key-spelling-across-a-restore.md).

**Cause.** Such a cluster kept the rules of its first release for ever. Both entries prove that no rule for ids can change that, but both assume that every backup is restored, and every stream added, without a question.

**Fix.** The rules end at feature level 3, and whatever cannot tell on which side of that moment a lost request was made needs `--allow-new-decision-ids`.
`RestoreOrigin.hasNumberedDecisionIds` already marked exactly these clusters in the metadata and in backups. Finalization now clears it, so no format changes.

- New streams are then named. Nodes also send their clients the descriptor again, without `keepsKeySpelling`. Clients of 0.3.0 adopt the trailer of an equal version too.
- A backup with the flag restores a cluster with the old rules, because lost requests were most likely made under them. That cluster refuses every new stream without the option, where 0.3.0 refused only several at once.
- A backup with the flag and the mark of 0.1.0 is itself refused without the option, since any new key may be a lost one.
- A cluster that has lost requests keeps the old rules through its finalization unless the option is given. Otherwise the finalization would change the id of an unchanged repetition.
- A restore by 0.2.0 was thought to leave no trace in the metadata. It does: only a restore of that release set `initialMembersChecksum` to the hash code of the cluster id.

**Options that were rejected, by reasoning.**

| Option | Defect |
|---|---|
| Refuse the restore of every backup with numbered ids | The restore changes no id. Only a stream that is added afterwards can, and `schema apply` already has the option. |
| Restore every backup under the new rules | Every lost decision with quotes, and every lost stream, would certainly get new ids, even if repeated exactly. |
| Let the owner remove the quotes | A key that an earlier release bound with quotes must keep them in its id, and only the client knows the binding. |
| Record the end of the rules in a schema revision | A cluster at version 1 has no revision after its first, on which all checkpoints must agree. |

**Tests.** Five new cases of `SchemaHistoryTest` failed before the fix. `ReleasedDataTest` finalizes the clusters and restores of all releases while a client is connected, and checks the id of a new quoted key, the ids of existing outcomes,
and which backups need the option. They replace the two tests that were expected to fail, which applied the old rules directly.

**What remains.** Data loss that is accepted before the rules have ended loses the spelling of a key, as the earlier proof shows. The operator has then given up those writes by a command, and the manual says to repeat them unchanged.
A restore by 0.1.0 leaves no trace in the metadata.

**Cost.** One backup after the finalization, and an option for the restore of an earlier backup of a cluster from 0.1.0. No request path changes.
