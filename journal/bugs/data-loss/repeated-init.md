# A repeated `cluster init` after the loss of all disks

## How it showed

The journal listed it as a limit, and an independent test confirmed it. All three data directories were deleted, and `cluster init` ran again, as an installer may do. It
created an empty cluster with the old id, which accepted old tokens and cursors, and approved a used idempotency key again.

## Cause

The command looked only at data directories, although each machine's marker still showed that the node had run. The first map took its id from the configuration.

## The fix

- An empty node whose marker exists refuses the first step of a creation, before any node is prepared. The command fails, and names `velocity restore` and a new `cluster_id`.
- Every creation draws a random id, as a restore does. If all machines have rebooted too, nothing on them can show the old cluster, but its tokens,
  cursors and running clients are refused, and so are the disks of nodes that were added later and were down.

Creation by `cluster start` and by a restore uses the same code or already drew an id. A race in the latter is in [its own entry](../backup/restore-with-two-zones.md).

## Evidence

`ClusterCreationTest` now expects the refusal while one marker is left, and then a refused token. On real processes the test's script now sees the command fail, and its control passes.

## Cost

The `cluster_id` of status, metrics and backups is no longer the configured one, as after a restore. Recreating a test cluster on the same machines needs a new `cluster_id`.
