# Wrong addresses caused an outage that no command corrected

## How it showed

An independent test of earlier leads gave two live members wrong ports with `node add`. After two restarts no node reached another, and the correction failed with `no_quorum`.
In a second case, a node that was down while all its peers changed address never rejoined.

## Cause

The command stored any address, and listed the right one as former, so configuration files no longer overrode it. The map was sent only in answer to a report, which the returning node sent to the old addresses.

## Fix

Each report now ends with the address in the sender's own configuration, which 0.2.0 ignores. The leader refuses any other new address for a live member. A wrong address for a member that is down stays
correctable, because the majority that committed it does not include that member. The leader also sends the map every 2 s to each member that is not reporting.

Falling back to a former address was rejected: the node's previous machine may still run there, with an old disk.

## Tests

`MetadataServiceTest.changesTheAddressOfALiveMemberOnlyToTheOneInItsConfiguration` and `sendsTheStateToANodeThatKnowsNoCurrentAddress` failed before the fix.

## Cost

The leader encodes the map every 2 s for each node that is down. `node add` must spell a live member's new address as its configuration does.
