package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThatCode;

import com.nivaro.velocity.client.ClusterStatus.Node;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.NodeState;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.Test;

/** The command is for node 1, and node 3 is the possible survivor. */
final class SurvivorCheckTest {
    private static final String REFUSAL = "nodes [3] are running";
    private static final Node FIRST = createNode(1, "running_node_1", "running_node_2", "unreachable_node_3");
    private static final Node SECOND = createNode(2, "running_node_1", "running_node_2", "unreachable_node_3");

    @Test
    void refusesIfOnlyTheCommandReachesTheSurvivor() {
        assertThatCheck(FIRST, SECOND, createNode(3)).hasMessageContaining(REFUSAL);
    }

    @Test
    void refusesIfOnlyAnotherNodeReachesTheSurvivor() {
        assertThatCheck(FIRST, createNode(2, "running_node_3"), createUnreachableNode(3))
                .hasMessageContaining(REFUSAL);
    }

    @Test
    void refusesIfTheTargetHasNoCounterForTheSurvivor() {
        assertThatCheck(createNode(1, "running_node_1", "running_node_2"), SECOND, createNode(3))
                .hasMessageContaining(REFUSAL);
    }

    @Test
    void refusesWithoutTheStatusOfTheTarget() {
        assertThatCheck(createUnreachableNode(1), SECOND, createNode(3)).hasMessageContaining("node 1 is unreachable");
    }

    @Test
    void passesIfTheThirdNodeIsStoppedOrConnected() {
        assertThatCheck(FIRST, SECOND, createUnreachableNode(3)).doesNotThrowAnyException();
        assertThatCheck(createNode(1, "running_node_1", "running_node_2", "running_node_3"), SECOND, createNode(3))
                .doesNotThrowAnyException();
    }

    private static AbstractThrowableAssert<?, ?> assertThatCheck(Node... nodes) {
        ClusterLayout layout = new ClusterLayout(
                new UUID(0, 1),
                6,
                Stream.of(nodes)
                        .map(node -> new NodeAddress(node.id(), node.zone(), "127.0.0.1", node.id()))
                        .toList());
        return assertThatCode(() -> SurvivorCheck.requireConnectedSurvivors(layout, List.of(nodes), 1));
    }

    private static Node createNode(int nodeId, String... counterNames) {
        Map<String, Long> counters = Stream.of(counterNames).collect(Collectors.toMap(name -> name, name -> 1L));
        return new Node(nodeId, "zone-" + nodeId, "127.0.0.1:" + nodeId, NodeState.ACTIVE, true, counters);
    }

    private static Node createUnreachableNode(int nodeId) {
        return new Node(nodeId, "zone-" + nodeId, "127.0.0.1:" + nodeId, NodeState.ACTIVE, false, Map.of());
    }
}
