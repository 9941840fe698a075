# Two nodes with outdated maps ignored the node that had every write

**Found** by an independent test of the recovery fixes.

**Symptom.** The disks of nodes 1 and 2 are copied, node 6 replaces node 3, and both nodes return from the copies with node 6 in `nodes`. Status waited for node 3 and advised
`accept-data-loss`. After that command, 40 of 40 refunds were approved again, although node 6 ran and had them all.

**Cause.** A node with a stored map learned newer ones only on links, and it has links only with the nodes in its map.

**Fix.** `MetadataDiscovery` fetches the map, at the start and then every 500 ms, from each configured node that the map lists neither as a member nor as removed. A newer map of the
same incarnation is adopted like one from a link. It uses the request of an empty node, so no message changes.

**Test.** `OutdatedMapTest` failed before.

**Cost.** One thread, and two connection attempts per second for each such node. The start does not wait for it.

**Elsewhere.** An empty node already asks every configured node. A node that neither the map nor `nodes` lists is still refused: there is no address against which to check its certificate.

**Open.** `OutdatedMapTest.keepsTheWritesOfALaterMemberThatIsNotConfigured` is expected to fail: after `accept-data-loss`, acknowledged events are missing although node 6 runs and has them.
