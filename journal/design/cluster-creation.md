# Creating a cluster

## Problem

0.1.0 concluded in two places that a cluster was new. A node without a cluster map built one from its configuration, and replicas whose
highest epoch was 0 accepted each other's empty disks. Both are also true of disks that were lost. Three empty nodes came back as a healthy
cluster with the old id, and so did one empty replica set of six nodes, even with `join: true`. Both approved used idempotency keys again.

No observation of the disks can tell the two cases apart, so an operator must say it, once.

## Options

These were compared by reasoning, not built.

| Option | Verdict |
|---|---|
| Keep `join`, and default it to true | Someone must edit every configuration after the first start. It also leaves the epoch 0 rule. |
| Start an empty node on a provisional map, and send the command as an ordinary request | Clients would cache a wrong map under the version of the real one, and a joining node would have to restart its storage. |
| Tell each empty replica that it is new | After an interruption, a replica set that was not told looks like one that lost its disks. Repeating the command would then revive lost disks. |
| Prepare all nodes, then commit on one | Chosen |

## The protocol

The node that receives the command asks every configured node whether it is empty, and stops if one is not or does not answer. Each node
then syncs an empty `founder` file. Finally the node with the lowest id writes the first map, and the others fetch it as any empty node would.
A founder stores a hard state for its replicas, those of the metadata group included, and deletes the file before they start. A replica
without a hard state is always lost.

| Case | Why it is safe |
|---|---|
| Interrupted before the commit | No node has a map, so none has served. The file states only that. |
| Interrupted after it | The others fetch the map unaided, and are all prepared. |
| Two commands at once | One node commits, under a lock. |
| A step is delayed past a later disk loss | Steps echo a random number of the process that reported itself empty. |
| Run while the only surviving node is down | That node does not answer, so nothing is prepared. |
| The founders are empty, and only nodes that were added later survive | Their connections tell the founders that the cluster exists. If they are down, the command succeeds; the first map holds a random checksum, so the two clusters then refuse each other. |

The first version sent each step to the coordinating node over the network too, and failed: the handshake refuses a node's own id. It now runs
its own steps directly.

## Limits

- After the loss of every disk and a reboot of every machine, the command creates an empty cluster, [with a new id](../bugs/data-loss/repeated-init.md).
- A repeated command exits with status 0, so that an installer can retry it.
- If a founder loses its disk before the replicas have first verified each other, the partitions wait for the operator although nothing is lost.
