# Accepted data loss did not wait for a survivor that a move had added

**Found** by an independent test of the fixes to `accept-data-loss`.

**Symptom.** Two nodes returned with disks from before a move, and copied from the replica that the move had added. It restarted just after the operator's command. 13 of 40 charges were lost, and were refunded again.

**Cause.** After the command, a replica waited only for the logs of the voters that its own old log listed. Its proof was complete before it had copied anything.

**Fix.** It waits for every peer that has reported a longer log. Status names such a peer if it falls silent, and a repeated command gives it up.

**Elsewhere.** Without the command, a superseded configuration already proves nothing. The source of a copy was already chosen among all peers.

**Test.** `LossAfterMoveTest`; both cases failed before.

**Cost.** None beyond the copy.
