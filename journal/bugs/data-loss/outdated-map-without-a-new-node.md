# Two nodes with outdated maps ignored the node that had every write

**Found** by an independent test of the recovery fixes.

**Symptom.** The disks of nodes 1 and 2 are copied, node 6 replaces node 3, and both nodes return from the copies with node 6 in `nodes`. Status waited for node 3 and advised
`accept-data-loss`. After that command, 40 of 40 refunds were approved again, although node 6 ran and had them all.

**Cause.** A node with a stored map learned newer ones only on links, and it has links only with the nodes in its map.

**Fix.** `MetadataDiscovery` fetches the map, at the start and then every 500 ms, from each configured node that the map lists neither as a member nor as removed. A newer map of the
same incarnation is adopted like one from a link. It uses the request of an empty node, so no message changes.

**Test.** `OutdatedMapTest` failed before.

**Cost.** One thread, and two connection attempts per second for each such node. The start does not wait for it.

**Elsewhere.** An empty node already asks every configured node.

## A later member that `nodes` does not list

**Symptom.** The same loss, if the operator has not edited `nodes`. Node 6 connected to both nodes, and was refused as unknown.

**Fix.** A peer's `HELLO` now ends with its address and an HMAC of it under the cluster secret. If the sender is of the same incarnation, and neither a member nor removed, `MetadataDiscovery` also
fetches the map from that address, and checks the certificate against it. That gives nobody new authority: the secret already yields a credential that can add nodes.
A node also refuses `accept-data-loss` for 3 s after it has refused such a link. That covers the time until the links are open, an address that cannot be reached, and a sender that runs 0.2.0 and names none.

**Tests.** `OutdatedMapTest.keepsTheWritesOfALaterMemberThatIsNotConfigured` failed before. The same class covers the refusal, and `NodeHelloTest` a wrong tag. On real processes, 40 of 40 charges were kept.

**Cost.** A longer `HELLO`, whose end 0.2.0 ignores. It is sent at every feature level, because the receiver's level is as old as its map. A node that runs with a map which an earlier loss has given up must be stopped before the next `accept-data-loss`.

## A member that has changed its address

**Found** by an independent test of that fix.

**Symptom.** Node 3 changes its host after the copies were made. With TLS, nodes 1 and 2 refused its certificate and took it for silent, and 20 of 20 refunds were approved again. Without TLS they waited for it forever.

**Fix.** A member whose `HELLO` proves another address than the map's is treated like an unlisted one. A member whose certificate names the wrong host also counts as running.

**Test.** `NodeHelloTest.recordsAMemberOnlyIfItProvesAnotherAddress` failed before.

**Cost.** If nodes know a member under different addresses, as behind a proxy, each of its connections causes fetches of the map, and delays the command, for 3 s.

**Elsewhere.** With TLS, a node that was down while all its peers changed their hosts never rejoined. The same fix ends that, as the test's script shows on real processes.
