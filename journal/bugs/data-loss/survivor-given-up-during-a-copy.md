# A pause of the last replica during accepted data loss emptied partitions

**Found** by an independent test of the operator's procedures.

**Symptom.** Nodes 1 and 2 lose their disks, and the operator accepts that while node 3 answers. Node 3 is paused for 4 s, or restarted, before its partitions are copied.
The others elect an empty log: 13 and 19 of 40 charges were lost, and refunded again.

**Cause.** The acceptance stayed in force, and gave up any peer that was silent for a second at any later time.

**Fix.** The command gives up the peers that are silent when it arrives. One that has reported a longer log since is awaited until that log is copied or the command is repeated, and status names it.

**Test.** `InterruptedLossRecoveryTest` failed before. On real processes, the test's script now loses nothing. The model has no accepted data loss, so the rule was not model-checked.

**Cost.** If the last replica is lost for good during the copy, the operator repeats the command.

**Elsewhere.** A proof that restarts because a peer has shown the disk to be old forgets all answers, and an accepted loss could then complete it with none. It now waits a second for them, as after a start. That was found by reading, and has no test of its own.
