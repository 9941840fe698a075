# An interrupted addition of a local node could not be repeated

**Found** by an independent test of the operator's tools.

**Symptom.** After Ctrl-C during `cluster start --nodes 4`, the repetition failed with `node id=4 is already in zone a`.

**Cause.** The node enters the cluster map before `cluster.json`. The repetition took the id from that file, and the zone from the map.

**Fix.** A node of the map that has the local cluster's port for its id, is not listening and is not in `cluster.json` is pending. An addition chooses its zone first, and reuses its id. A new id is above all those of the map.

**Elsewhere.** `node add` and `node replace` use the same code. An interrupted `node remove` could be repeated already.

**Test.** `InterruptedNodeAddTest`, which failed before.

**Cost.** One more read of the metadata for each addition.
