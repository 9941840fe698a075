# One unloadable partition kept every node unready

- **Found** by an independent test of the operator's tools.
- **How it showed.** A window file of one of six partitions was damaged on all running nodes. Each answered `/readyz` with 503, while it acknowledged 78 to 90 of 100 appends.
- **Cause.** Replicas without state elect an owner but are never proven current, so they counted as catching up, and a started node waits for those.
- **Fix.** A replica without state counts as catching up only while it copies a checkpoint.
- **Test.** `UnloadableCheckpointTest.doesNotCountAsCatchingUpWhileNoReplicaCanLoad` failed before the fix. On real processes every node is now ready, with three zones and with two.
- **Elsewhere.** The same flag kept such a node from forwarding writes and from getting its other partitions back.
- **Cost.** A node can become ready 10 s after its start while a repair has yet to be granted. Status and `safe-to-stop` still report that replica.
