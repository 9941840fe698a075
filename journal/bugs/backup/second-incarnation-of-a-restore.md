# A second incarnation of one restore

**Found** by an independent test of restores.

**Symptom.** Three nodes are restored. Nodes 1 and 2 start and acknowledge events. Node 1 is paused. Node 2 returns with its disk from before its first start, or is restored again, and
node 3 starts for the first time. Nodes 2 and 3 founded a second incarnation, in which the acknowledged events read as 0.

**Cause.** The [agreement on the id](restore-with-two-zones.md) ignored the marker, which shows that node 2 had run, and `restore` deleted it.

**Fix.** `restore` truncates the marker instead.

| A waiting node has | A new incarnation |
|---|---|
| No marker | Needs a majority |
| A truncated marker and a restored disk | Needs every configured node, since none may have a map |
| Any other marker: its disk is old or empty | Is not founded while this node answers |

Refusing the `cluster_id` in `restore` would also refuse a node that is restored while its peers run, which joins them as a lost disk.

**Test.** `IncarnationTest.foundsNoSecondIncarnationWithANodeThatHasNeverStarted`, which failed before.

**Cost.** A repeated restore under the same `cluster_id`, without a reboot, waits for all nodes. A new `cluster_id` avoids that.

**After a reboot.** If the machine of node 2 had also rebooted, nodes 2 and 3 were bit for bit in the state of a first start without node 1, in which they must serve. That was listed as undetectable,
but the two states were equal only because `restore` left nothing in memory. It now creates a second marker in tmpfs, which the node's first start deletes. A restored node without it
needs every configured node. `IncarnationTest.foundsNoSecondIncarnationWithAnOldDiskAfterAReboot` failed before. The cost is that wait after a reboot between `restore` and the first start,
and if the two run as different users or in containers that do not share `/dev/shm`. An operator who runs `restore` again after the reboot starts a new restore, which reports its lost interval.

**Elsewhere.** `cluster init` already needs every node, and refuses any marker.
