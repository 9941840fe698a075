package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThatCode;

import com.nivaro.velocity.client.ClusterStatus.Node;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.LossCommand;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.NodeState;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.Test;

/** The command is for node 1, and node 3 is the possible survivor. */
final class SurvivorCheckTest {
    private static final String REFUSAL = "nodes [3] are running";
    private static final String[] LINK_COUNTERS = {"running_node_1", "running_node_2", "unreachable_node_3"};
    private static final Node FIRST = createNode(1, FeatureRange.THIRD_LEVEL, LINK_COUNTERS);
    private static final Node SECOND = createNode(2, FeatureRange.THIRD_LEVEL, LINK_COUNTERS);
    private static final Node THIRD = createNode(3, FeatureRange.THIRD_LEVEL);

    @Test
    void refusesIfOnlyTheCommandReachesTheNamedNode() {
        assertThatCheck(Set.of(3), FIRST, SECOND, THIRD).hasMessageContaining(REFUSAL);
    }

    @Test
    void refusesIfOnlyAnotherNodeReachesTheNamedNode() {
        Node second = createNode(2, FeatureRange.THIRD_LEVEL, "running_node_3");
        assertThatCheck(Set.of(3), FIRST, second, createUnreachableNode(3)).hasMessageContaining(REFUSAL);
    }

    @Test
    void refusesWithoutTheStatusOfTheTarget() {
        assertThatCheck(Set.of(), createUnreachableNode(1), SECOND, THIRD)
                .hasMessageContaining("node 1 is unreachable");
    }

    @Test
    void refusesToGiveUpTheTarget() {
        assertThatCheck(Set.of(1), FIRST, SECOND, THIRD).hasMessageContaining("node 1 cannot give up itself");
    }

    @Test
    void passesIfTheThirdNodeIsStoppedOrNotNamed() {
        assertThatCheck(Set.of(3), FIRST, SECOND, createUnreachableNode(3)).doesNotThrowAnyException();
        assertThatCheck(Set.of(), FIRST, SECOND, createUnreachableNode(3)).doesNotThrowAnyException();
        assertThatCheck(Set.of(), FIRST, SECOND, THIRD).doesNotThrowAnyException();
    }

    @Test
    void requiresEverySilentNodeToBeNamedForATargetThatIgnoresTheNames() {
        Node previousRelease = createNode(1, 2, LINK_COUNTERS);
        assertThatCheck(Set.of(), previousRelease, SECOND, createUnreachableNode(3))
                .hasMessageContaining("gets no input from nodes [3]");
        assertThatCheck(Set.of(), createNode(1, 2, "running_node_1", "running_node_2"), SECOND, THIRD)
                .hasMessageContaining("gets no input from nodes [3]");
        assertThatCheck(Set.of(3), previousRelease, SECOND, createUnreachableNode(3))
                .doesNotThrowAnyException();
        assertThatCheck(Set.of(), createNode(1, 2, "running_node_1", "running_node_2", "running_node_3"), SECOND, THIRD)
                .doesNotThrowAnyException();
    }

    private static AbstractThrowableAssert<?, ?> assertThatCheck(Set<Integer> givenUpIds, Node... nodes) {
        ClusterLayout layout = new ClusterLayout(
                new UUID(0, 1),
                6,
                Stream.of(nodes)
                        .map(node -> new NodeAddress(node.id(), node.zone(), "127.0.0.1", node.id()))
                        .toList());
        LossCommand command = new LossCommand(1, givenUpIds);
        return assertThatCode(() -> {
            SurvivorCheck.requireStoppedNodes(List.of(nodes), command);
            SurvivorCheck.requireUsableTarget(layout, List.of(nodes), command);
        });
    }

    private static Node createNode(int nodeId, long maxLevel, String... counterNames) {
        Map<String, Long> counters = new HashMap<>(Map.of(FeatureRange.MAX_LEVEL_COUNTER, maxLevel));
        Stream.of(counterNames).forEach(name -> counters.put(name, 1L));
        return new Node(nodeId, "zone-" + nodeId, "127.0.0.1:" + nodeId, NodeState.ACTIVE, true, counters);
    }

    private static Node createUnreachableNode(int nodeId) {
        return new Node(nodeId, "zone-" + nodeId, "127.0.0.1:" + nodeId, NodeState.ACTIVE, false, Map.of());
    }
}
