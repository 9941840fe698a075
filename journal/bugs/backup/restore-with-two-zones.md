# A restore that serves with two zones, and has one winner

## How it showed

An independent test of backups restored three nodes and started two. They served nothing, although the manual said that a majority serves. The journal also listed a race:
if a lower node became reachable just as a higher one stopped waiting for it, both chose a cluster id.

## Cause

A restored disk has no marker, so it needed both peers. That is right in general: a node can be restored again into an incarnation in which it has already
acknowledged writes. The choice of the id was a sequence of observations, and not an agreement. Serving with two zones would have made that race lose data.

## The fix

1. The eligible node draws a new id, and asks every waiting node for its lock. It stores the map only with the locks of a majority, and otherwise releases them.
2. A node that granted the lock for that id was running before the id existed. It has therefore never served under it, and writes a marker that vouches for its disk.
3. Any other node is verified as before, and counts as lost once one of its partitions has served. Two such nodes in different zones could leave a partition
   with two lost disks. The winner therefore waits up to 10 s for all nodes of two zones, and otherwise uses an id that no lock names. It [now always waits](restore-beside-an-outdated-map.md) for them.

Locks are in memory. A second winner would need granting nodes to restart between their grant and their fetch of the map, with every node that has the map unreachable.

## Evidence

`RestoredMapTest` overlaps the rounds of two eligible nodes. `IncarnationTest` now reads and appends with two of three restored nodes, and still shows that a replica set which
is restored again waits. On real processes the test's script now passes, as do its control and the script of a repeated restore.

## Cost

Two more steps in the handshake of nodes without a map, so all nodes of a restore need this release. A third zone that starts later catches up as a lost disk, from its restored checkpoint.
