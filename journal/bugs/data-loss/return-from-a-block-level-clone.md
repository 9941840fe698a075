# A return from a block-level clone

**Symptom.** A node stops cleanly while a zone is down, resumes by its certificate on another machine from a clone of its volume, and later returns to its old disk and marker. If its only peer has lost its disk, the writes in between are lost.

**Cause.** A clone keeps inodes and creation times, so [nothing marked it as a copy](return-to-previous-machine.md#what-remains).

**Fix.** At feature level 3, a verified replica stores hashes of the DMI product UUID and of the machine id. A start without a marker on another machine cannot use its certificate, so it needs both peers, and both then know of that run.
The stored value changes only once the replica is verified, so a second start on the clone is refused too.

| Question | Decision |
|---|---|
| A file is missing, empty, unreadable or a placeholder | It is no evidence. Only root reads the product UUID on most systems. |
| The two values disagree | The product UUID decides. A cloned system disk keeps the machine id, and a container can get a new one at each start. |
| Is the disk a known copy? | No. A scheduler can move the volumes of two zones at once, which would then need `accept-data-loss`. Such a pair needs [a confirmation](snapshots-after-a-silent-voter.md) instead, which also catches two snapshots on new machines. |
| Add it to `FileIdentity`? | That record is part of the generation messages, which 0.3.0 reads. The machine is stored apart, and only after the upgrade is finalized. |

**Tests.** `CleanRebootTest.acknowledgesNothingOnABlockLevelCloneThatAReturnCouldLose` fails without the rule. `MachineFilesTest` has the files' variants, and the simulator's moved node gets another identity. No real second machine was used.

**Cost.** A volume that changes machines while a zone is down waits for that zone. So does a container with a new machine id and no readable product UUID, after a restart that loses its marker.
A clone with the same identity, or without any, remains undetectable.
