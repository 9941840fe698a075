# The history of epochs

## The problem

Two reproducers had one cause: a partition did not remember where its epochs ended.

- Two disks returned from snapshots that no node could recognize. 18 of 20 reads with the tokens of lost writes were answered with a count of 0 and `stale=false`, because the next election skipped 2^20 offsets, and so "reached" them.
- After accepted data loss, a feed cursor [skipped or repeated](../bugs/data-loss/uncommitted-suffix-after-data-loss.md) the outcomes that a cut-off owner had not committed.

## The table

From feature level 3, `RECORD_EPOCHS` starts `RecentEpochs`. Each change of epoch adds its last offset, the next offset and the outcome counts. That needs no command, so an election logs nothing more than before, and no `STEP_DOWN`.

| Question | Options | Chosen |
|---|---|---|
| What does a token outside the table mean? | List kept ranges, and refuse the rest: an eviction would refuse valid tokens. | Only a listed gap refuses. |
| What is evicted? | The oldest entry: a few elections would erase a rollback. | Restarts and elections have 16 entries each. |
| How far does a restart skip? | Exactly 2^30: a second rollback to the same snapshots would repeat the offsets. | 2^30 plus a random part below 2^30. A lost token beyond the new end gets `position_not_reached`. |
| What if restarts use up a timeline? | At 2^43 the numbers of deltas would signal a loss. | Skips stop at 1.5 × 2^42, after 1,300 to 4,000 restarts. |
| Who knows of the restart? | A flag in each vote changes the election's messages. The owner's own start misses a third replica that ran throughout. | `RestartTracker`: its own start, or the loss of both links with no proof of an owner in between. A false alarm costs only offsets. |

A destination of deltas gets the gaps with each statement that crosses one, so secondary keys refuse the same tokens. `MARK_HISTORY` has them too: the connector's marks had the same fault as tokens.

## Cursors

A cursor marks each of its last 8 epochs that had outcomes, by first offset and count. Epoch numbers would not do, since a rollback uses them again. An owner logs a command only after everything before its epoch has committed, so two histories that
share an epoch share everything before it, and the shorter of their parts of it. If all marks are lost, the cursor resumes at the start of the epoch before the restart.

- An evicted epoch's outcomes count for the *next* listed one. Counting them for the previous one can skip: a survivor with uncommitted entries in that epoch would seem to share them.
- Marks hold only in their cluster. After a restore the timelines are exact, and they alone remember what was consumed from a branch that a later restore brings back.

A cursor without marks needs a count that is certainly committed.

| Option | Repeats |
|---|---|
| The start of the last epoch | Possibly weeks of approvals, after every accepted loss |
| The kept count less the 32,768 writes that can be uncommitted | The same for a stream with few refunds |
| Keep `STEP_DOWN` for them | Few, but it still skips if the owner crashes |
| **The counts at the last digest command that a later one names** | At most 10 s of activity. An idle partition logs up to two more digest commands, after which nothing repeats. |

## Callers as witnesses

A refused token protects one read. The second approval of a lost refund carries none, so the caller that saw the first must stop it.

| Question | Options | Chosen |
|---|---|---|
| How does a client show its offsets? | In `HELLO`: that node may lag, and could not answer. In every write: bytes and a check for each authorization. One logged command for each partition and connection: a burst of entries at every failover. | `READ_POSITION`, a default read. Only a lost offset leads to `REPORT_LOST_POSITION`, whose command checks it again and sets the `RestoreGuard`. Two requests also let the role be declared on the type. |
| When? | On every new connection: writes through the third replica could pass before it, and each failover would wait for a read. | Whenever a connection changes while fewer than two replicas stay connected. Two disks cannot return together otherwise, and the failure of one node costs nothing. The partition's writes wait. |
| What ends a guard for good? | Clients report again after each outage. | `restore accept` records its offset, and every lost offset below it is given up. A reported offset beyond the end makes the partition skip past it, by at most 2^33. |
| What of a client without the role `decide`? | Failing its appends would stop a connector, with no problem in the status. | It logs an error, and its `readYourWrites` reads fail. |

A caller with the role `decide` can invent a lost offset, and so stop a partition's decisions. `RolledBackDisksTest` covers Java and HTTP, and `AuthorizationTest` the other roles.
The client now stores one offset for each answer also without `readYourWrites`.

## Evidence and cost

Both expected failures of `UncommittedSuffixTest` pass. `ForkedHistoryTest` forks at random, and passed 400 seeds. Its first version failed for a reason in the simulator: a machine that returned from a power loss never reset its
connections, as TCP does, so a third replica that became the owner did not skip. With the feature switched off, 13 of its 20 seeds fail, and so do both cases of `RolledBackDisksTest`. On real processes, 0 of 20 lost tokens are accepted; the second refund is still approved there, because no caller that saw the first one has kept running. `RecentEpochsTest` covers eviction, the checkpoint and the limit of skips.

Each command costs one comparison of epochs, and each token one comparison unless it is older than the current epoch. A checkpoint and a feed page grow by at most 33 entries of about 20 bytes. A cursor grows by 4 to 8 bytes for each mark.

A merged token keeps only its highest offset of a timeline, so it hides a lost one. Keeping one offset for each restart would let a session's token grow, and clients of 0.3.0 could not parse it.
