# The minimum feature level is 2

## Problem

Release 0.3.0 served at level 1 until its operator finalized the upgrade. At that level a node that returned to its previous machine lost an acknowledged write
(`PreviousMachineTest` was expected to fail there), a late event passed a hard limit, and totals after accepted data loss had no label. No fix is possible within
level 1, because each needs a message or a command that 0.2.0 cannot read. Writing both levels also took 19 checks in 18 files.

## Options

Only the chosen one was built.

| Option | Result |
|---|---|
| Finalize automatically once all nodes are new | The cluster still serves at level 1 meanwhile, so every check stays, and the operator loses the rollback without being asked. |
| Run the two commits of a finalization before the partitions start | The metadata group itself would run at level 1, without disk generations, and start-up would gain a second mode. |
| Convert each node's metadata to level 3 | A node can hold level 1 while its peers hold level 2, if it stopped between the two commits. It would adopt their newer state, and its level would fall. |
| **Convert each node's metadata to level 2, offline, with the same version** | Chosen. |

## Design

`FirstLevelMetadata.convertState` is a pure function that gives what the finalization of 0.3.0 gave. It keeps the version, so nodes that convert on their own still agree on
one state per version, and the highest version still wins. The log of the metadata group can hold further states of level 1, which the replica converts as it applies them.
No other file needs a step, since readers accept every level.

- The check precedes the lock of the data directory. Opening the directory repairs the identity files and restricts permissions, and a refusal must change no file.
- A restore that has not started yet keeps its map in `restored-metadata`, which is checked and converted too.
- The conversion asks the configured nodes for their metadata, and stops if one answers with level 1. That only catches a mistake: a node that starts later at level 1 is refused in the handshake.
- A node of 0.3.0 that has stored the first commit of its finalization, but not the second, is a valid peer, and still sends messages of level 1 for a moment. Two readers keep accepting those: that of a digest sample without a record hash, and that of a summary without lost offsets.
- `velocity backup` refuses a cluster at level 1, whose release could not read the settings that it writes.

## Tests

`ReleasedDataTest` expects the refusal, unchanged files and the recorded answers after the conversion, for 0.1.0 and 0.2.0. `StoredLevelsTest` covers a running peer, a repeated conversion and the next finalization.
The simulator's scenarios that ran at levels 1 and 2 now run at levels 2 and 3, with the assertions of level 2 for both.

Each guard was disabled to see its test fail:

| Disabled | Result |
|---|---|
| The check of the stored level before a start | Four cases of `ReleasedDataTest` failed |
| The check for a running peer | `StoredLevelsTest.convertsNothingWhileAnotherNodeRunsAtTheFirstLevel` failed |
| The refusal of a backup at level 1 | `StoredLevelsTest` failed, because its nodes halted |
| The required flags of a client | All five cases of `VersionCheckTest.refusesAClientWithoutTheRequiredFlags` failed |

## Cost

A cluster of 0.2.0 needs either a step through 0.3.0 or an outage. The write path loses three checks of the level per entry.
