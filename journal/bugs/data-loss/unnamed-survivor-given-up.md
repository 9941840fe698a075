# Accepted data loss gave up a survivor that nobody had named

**Found** by an independent test of the operator's procedures.

**Symptom.** Nodes 1 and 2 lose their disks. Node 3 is intact, and is recovering its data or was paused before its links were up. `accept-data-loss` printed `accepted`, and
40 of 40 charges were lost. When node 3 then ran, it truncated the entries after its checkpoint without any report, so the last copy was gone.

**Cause.** The command gave up whichever node was silent. Six earlier fixes in this directory each recognized one more kind of running node, but silence never shows that a disk
is lost. A node also listened only after its recovery. A restarted replica knows no commit index beyond its checkpoint, so the rule that refuses to replace committed entries did not apply.

## The fix

1. The request names the nodes to give up, by default none. Every other holder, voter or learner, must answer after the command. A named node that answers or runs again before the proof is complete is awaited again.
   A voter that the cluster map no longer lists has deleted its replica, and needs no name.
2. The client refuses the command if it or any node reaches a named node. A node of 0.3.0 ignores the names, so for such a target the client requires every silent holder to be named.
3. A node listens before its recovery, and refuses connections with `is starting`. Peers count that as running, and retry after 100 ms instead of the 1 s of other refusals.
4. `DiscardGuard` has the replica saved before a truncation or a checkpoint fetch, if its log ends in an earlier timeline than its epoch.

| Option | Why not |
|---|---|
| Detect more kinds of running nodes | A node that is powered off is intact too. |
| Refuse the command while any unnamed holder is silent | On six nodes, the operator would have to give up a node for all partitions in order to resume those that it does not hold. |
| Stop following instead of saving, as for committed entries | An uncommitted suffix, or a mere lag, would then take a replica out of service when two zones may be all that is left. |
| Save only the entries | My first plan. A replica that the owner's log no longer reaches fetches a checkpoint without comparing any entry, which deleted all of its history. |

I also kept at first the answer of a peer that had stopped since. It may have answered from an empty directory and be starting from the right volume, so the command now discards such answers.

## Tests

Nine of the ten cases of `GivenUpNodeTest` failed with the old rules; the tenth shows that an ordinary election saves nothing. `GivenUpSurvivorTest` blocks a real recovery at a named pipe, and reads the saved entries back.

## Cost

- One option. A script that relied on the old default waits until it names the node.
- A replica cannot tell a lag or an uncommitted suffix from entries that were given up, so it saves those too: 4 replicas in 693 simulated acceptances that gave up no node. Status is unhealthy until the operator deletes the directory, whose hard links keep the old checkpoint's disk space.
- The metadata group saves nothing, because it holds no events. A checkpoint that is known to be damaged is not saved either.
- No command reads a saved replica yet.
