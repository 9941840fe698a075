# An empty node between two incarnations

**Found** as a lead by an independent test.

**Symptom.** One configured node still runs an earlier incarnation. A node with an empty disk joined that one, and so was refused by the current one.

**Cause.** It took the map with the highest version, but each incarnation counts from 1.

**Fix.** While the answers have different cluster ids, it stores none, and logs them with the remedy. If only the earlier incarnation answers, it still joins that one, as a lost disk.

**Test.** `TwoIncarnationsTest` failed before.

**Cost.** The node waits until the operator has stopped the other incarnation.

**Elsewhere.** Nodes that have a map refuse a peer of another incarnation in the handshake.
