package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.DeltaSubscriptionTest.createScenarioWithSourceOnNodes4To6;
import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Exchange;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Source partition 0 is on nodes 4 to 6. Source partition 2 and the merchant's partition 1 are on nodes 1 to 3. */
class PartialReadTest {
    private final Scenario scenario = createScenarioWithSourceOnNodes4To6();
    private final List<SimulatedNode> sourceNodes = scenario.cluster.getNodes().subList(3, 6);

    @AfterEach
    void auditHistory() {
        scenario.network.healAllNodes();
        scenario.cluster.getNodes().stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::start);
        scenario.close();
    }

    @Test
    void givesADefaultAnswerWhileEverySourceIsAvailable() {
        scenario.append(scenario.createCharge(5));

        Aggregates answer = (Aggregates) readPartially(0, List.of());

        assertThat(answer.missingSources()).isEmpty();
        assertThat(answer.header().isStale()).isFalse();
        assertThat(answer.values()).endsWith(1L, 5L);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 200})
    void namesTheUnavailableSourceAndReflectsTheOthers(long maxStalenessMillis) {
        sourceNodes.forEach(SimulatedNode::kill);
        scenario.runForMillis(1_000);
        Position token = scenario.append(
                        scenario.simulation.workload.createCharge(scenario.findKey(2), scenario.findKey(1), 7))
                .position();

        Aggregates answer =
                (Aggregates) readPartially(maxStalenessMillis, maxStalenessMillis == 0 ? List.of() : List.of(token));

        assertThat(answer.missingSources()).containsExactly(0);
        assertThat(answer.values()).endsWith(1L, 7L);
        assertThat(answer.header().isStale()).isTrue();
        assertThat(answer.header().stalenessMillis()).isBetween(1_000L, 1_200L);
        assertThat(scenario.sendOnce(
                        new ReadAggregates(true, scenario.findKey(1), new Bounds(maxStalenessMillis, List.of())), 2))
                .isInstanceOf(Refusal.class);
    }

    /** The checker accepts any partial answer that is labelled correctly, so it cannot tell a needless one. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void givesNoPartialAnswerUnderRandomTrafficBeforeOrAfterAnOutage(long seed) {
        ClusterSettings settings =
                ClusterSettings.createRandom(new SplittableRandom(seed)).withNodeCounts(6, 6);
        try (Scenario scenario = new Scenario(settings, _ -> {})) {
            assertNoPartialAnswer(scenario);
            List<SimulatedNode> stoppedNodes = scenario.cluster.listHolders(0);
            stoppedNodes.forEach(SimulatedNode::kill);
            scenario.runForMillis(1_000);
            stoppedNodes.forEach(SimulatedNode::start);
            scenario.simulation.waitUntil("every node serves", scenario.cluster::isServing);
            assertNoPartialAnswer(scenario);
        }
    }

    private static void assertNoPartialAnswer(Scenario scenario) {
        scenario.runForMillis(500);
        List<Exchange> exchanges = scenario.simulation.clients.getHistory().getExchanges();
        int firstIndex = exchanges.size();
        scenario.simulation.workload.scheduleOperations(200, 1_000 * MILLISECOND);
        scenario.runForMillis(1_500);
        assertThat(exchanges.subList(firstIndex, exchanges.size()).stream()
                        .filter(exchange -> exchange.operation() instanceof ReadAggregates read
                                && read.isMerchant()
                                && read.bounds().allowsPartial()
                                && scenario.simulation
                                        .clients
                                        .listHolders(read)
                                        .contains(scenario.cluster.getNode(exchange.nodeId())))
                        .map(Exchange::response))
                .isNotEmpty()
                .allSatisfy(response -> assertThat(response)
                        .isInstanceOfSatisfying(
                                Aggregates.class,
                                answer -> assertThat(answer.missingSources()).isEmpty()));
    }

    @Test
    void answersWithinItsTimeoutRightAfterASourceFails() {
        sourceNodes.forEach(SimulatedNode::kill);

        assertThat(((Aggregates) readPartially(0, List.of())).missingSources()).containsExactly(0);
    }

    @Test
    void refusesATokenOfTheMissingSourceThatItDoesNotReflect() {
        List<SimulatedNode> destinationNodes = scenario.cluster.getNodes().subList(0, 3);
        destinationNodes.forEach(SimulatedNode::kill);
        Position token = scenario.append(scenario.createCharge(5)).position();
        sourceNodes.forEach(SimulatedNode::kill);
        destinationNodes.forEach(SimulatedNode::start);
        scenario.runForMillis(2_000);

        assertThat(((Refusal) readPartially(0, List.of(token))).code()).isEqualTo(ErrorCode.POSITION_NOT_REACHED);

        // The replica has had no proof of that source since it started.
        Aggregates answer = (Aggregates) readPartially(0, List.of());
        assertThat(answer.values()).endsWith(0L, 0L);
        assertThat(answer.header().stalenessMillis()).isEqualTo(answer.header().asOf());
    }

    /** See {@code journal/bugs/clients/partial-read-after-a-restart.md}. */
    @Test
    void acceptsAReflectedTokenOfTheMissingSourceAfterARestart() {
        scenario.append(scenario.createCharge(5));
        // This write has no delta for partition 1.
        Position token = scenario.append(
                        scenario.simulation.workload.createCharge(scenario.findKey(0), scenario.findKey(2), 7))
                .position();
        assertThat(readPartially(0, List.of(token))).isInstanceOf(Aggregates.class);
        sourceNodes.forEach(SimulatedNode::kill);
        scenario.runForMillis(1_000);
        assertThat(readPartially(0, List.of(token))).isInstanceOf(Aggregates.class);

        for (SimulatedNode node : scenario.cluster.getNodes().subList(0, 3)) {
            node.kill();
            node.start();
            scenario.runForMillis(2_000);
        }

        assertThat(((Aggregates) readPartially(0, List.of())).values()).endsWith(1L, 5L);
        assertThat(readPartially(0, List.of(token)))
                .as("the partial read after the restart")
                .isInstanceOf(Aggregates.class);
    }

    /** The destination stops first, so it never sees the source fail. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsOnlyTheReflectedTokenAfterAnOutageOfBothPartitions(boolean takesCheckpoint) {
        List<SimulatedNode> destinationNodes = scenario.cluster.getNodes().subList(0, 3);
        scenario.append(scenario.createCharge(5));
        Position reflectedToken = scenario.append(
                        scenario.simulation.workload.createCharge(scenario.findKey(0), scenario.findKey(2), 7))
                .position();
        // This is more than the interval between digest commands.
        scenario.runForMillis(6_000);
        if (takesCheckpoint) {
            destinationNodes.forEach(SimulatedNode::requestCheckpoints);
            scenario.runForMillis(500);
        }
        destinationNodes.forEach(SimulatedNode::kill);
        Position missingToken = scenario.append(scenario.createCharge(9)).position();
        sourceNodes.forEach(SimulatedNode::kill);
        destinationNodes.forEach(SimulatedNode::start);
        scenario.runForMillis(2_000);

        assertThat(readPartially(0, List.of(reflectedToken)))
                .isInstanceOfSatisfying(
                        Aggregates.class, answer -> assertThat(answer.values()).endsWith(1L, 5L));
        assertThat(((Refusal) readPartially(0, List.of(missingToken))).code())
                .isEqualTo(ErrorCode.POSITION_NOT_REACHED);
    }

    /** The write has no delta for partition 1, whose replicas know its offset only from the source. */
    @Test
    void reportsOnlyLoggedSourceOffsetsAndRefusesAnUnloggedTokenUntilItsSourceReturns() {
        List<SimulatedNode> destinationNodes = scenario.cluster.getNodes().subList(0, 3);
        long deliveredOffset =
                scenario.append(scenario.createCharge(5)).position().offset();
        Position token = scenario.append(
                        scenario.simulation.workload.createCharge(scenario.findKey(0), scenario.findKey(2), 7))
                .position();
        assertThat(((Aggregates) readPartially(0, List.of(token))).sourceOffsets())
                .containsEntry(0, deliveredOffset);
        scenario.cluster.getNodes().forEach(SimulatedNode::kill);
        destinationNodes.forEach(SimulatedNode::start);
        scenario.runForMillis(2_000);

        assertThat(((Aggregates) readPartially(0, List.of())).sourceOffsets()).containsEntry(0, deliveredOffset);
        assertThat(((Refusal) readPartially(0, List.of(token))).code()).isEqualTo(ErrorCode.POSITION_NOT_REACHED);

        sourceNodes.forEach(SimulatedNode::start);
        scenario.runForMillis(2_000);
        assertThat(((Aggregates) readPartially(0, List.of(token))).values()).endsWith(1L, 5L);
    }

    @Test
    void refusesOnAReplicaThatIsCutOffItself() {
        for (int nodeId : new int[] {1, 3}) {
            scenario.network.cutLink(2, nodeId);
            scenario.network.cutLink(nodeId, 2);
        }
        scenario.runForMillis(1_000);

        assertThat(((Refusal) readPartially(0, List.of())).code()).isEqualTo(ErrorCode.NO_QUORUM);
    }

    private Response readPartially(long maxStalenessMillis, List<Position> tokens) {
        Bounds bounds = new Bounds(maxStalenessMillis, tokens, true);
        return scenario.sendOnce(new ReadAggregates(true, scenario.findKey(1), bounds), 2);
    }
}
