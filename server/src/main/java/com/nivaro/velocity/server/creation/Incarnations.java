package com.nivaro.velocity.server.creation;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MetadataState;
import java.util.UUID;

/** Gives each creation of a cluster its own id, so that the tokens, cursors and disks of an earlier one are refused. */
final class Incarnations {
    private Incarnations() {}

    /** Returns the first state {@code initial} under {@code clusterId}. */
    static MetadataState assignId(MetadataState initial, UUID clusterId) {
        ClusterLayout layout = initial.layout();
        return initial.withPlacement(
                        new ClusterLayout(clusterId, layout.getPartitionCount(), layout.getNodes()), initial.plan())
                .withInitialMembersChecksum(clusterId.hashCode());
    }
}
