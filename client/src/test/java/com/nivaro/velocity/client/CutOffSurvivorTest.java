package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.checker.ExpectedToFail;
import com.nivaro.velocity.client.admin.NodeConditions;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CutOffSurvivorTest extends FakeClusterFixture {
    @Test
    @ExpectedToFail(message = "the refusal while node 3 answers")
    void acceptsNoDataLossWhileASurvivorAnswersOnlyTheClient() {
        cluster.handler = request -> request.answer(
                request.type() == FrameType.ACCEPT_DATA_LOSS
                        ? writer -> {}
                        : new ShardStatus(
                                List.of(),
                                request.nodeId() == 1
                                        ? Map.of(NodeConditions.UNREACHABLE_NODE_PREFIX + 3, 1L)
                                        : Map.of())::write);

        assertThat(catchThrowable(() -> client.acceptDataLoss(1)))
                .as("the refusal while node 3 answers")
                .isInstanceOf(VelocityException.class);
    }
}
