package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataState;
import org.junit.jupiter.api.Test;

class MetadataReadTest extends FakeClusterFixture {
    private final MetadataState outdated = MetadataState.createInitial(cluster.layout, "version 1");
    private final MetadataState current = outdated.withVersion(2);

    @Test
    void returnsTheNewerCopyWhicheverNodeIsCutOffWhileAnotherIsSilent() {
        for (int cutOffNodeId = 1; cutOffNodeId <= 3; cutOffNodeId++) {
            int outdatedNodeId = cutOffNodeId;
            int silentNodeId = cutOffNodeId % 3 + 1;
            cluster.handler = request -> {
                if (request.nodeId() != silentNodeId) {
                    request.answer((request.nodeId() == outdatedNodeId ? outdated : current)::write);
                }
            };
            assertThat(client.getMetadata().version()).isEqualTo(current.version());
        }
    }

    @Test
    void returnsTheOnlyCopyWhenTwoReplicasFail() {
        cluster.handler = request -> {
            if (request.nodeId() == 2) {
                request.answer(outdated::write);
            } else {
                request.refuse(ErrorCode.OVERLOADED);
            }
        };
        assertThat(client.getMetadata().version()).isEqualTo(outdated.version());
    }
}
