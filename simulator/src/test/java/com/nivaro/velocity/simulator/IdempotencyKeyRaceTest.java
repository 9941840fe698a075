package com.nivaro.velocity.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Refund;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Decided;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A binding fixes only the primary key, so requests that differ otherwise both reach the second step. */
class IdempotencyKeyRaceTest {
    private static final int ROUND_COUNT = 9;

    /** Closing the scenario checks that only the executed request changed a charge. */
    @Test
    void executesOneOfFourPayloadsThatShareAKeyWhileAnOwnerIsKilled() {
        try (Scenario scenario = new Scenario()) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                List<Response> responses = new ArrayList<>();
                List<Refund> refunds = createConflictingRefunds(scenario);
                refunds.forEach(refund -> scenario.simulation.clients.executeRefund(refund, responses::add));
                scenario.runForMillis(round);
                SimulatedNode owner = scenario.cluster.findOwner(round % 3);
                owner.kill();
                scenario.runForMillis(50);
                owner.start();
                scenario.simulation.waitUntil("every refund is answered", () -> responses.size() == refunds.size());
                scenario.simulation.waitUntil("every node serves", scenario.cluster::isServing);

                assertThat(responses)
                        .filteredOn(response -> response instanceof Decided decided
                                && decided.outcome().isApproved())
                        .hasSize(1);
                assertThat(responses)
                        .filteredOn(response ->
                                response instanceof Refusal refusal && refusal.code() == ErrorCode.IDENTITY_CONFLICT)
                        .hasSize(refunds.size() - 1);
            }
        }
    }

    /** Returns a refund and three with its idempotency key: of another amount, another charge and another card. */
    private static List<Refund> createConflictingRefunds(Scenario scenario) {
        Append charge = scenario.createCharge(100);
        Append sameCardCharge = scenario.createCharge(100);
        Append otherCardCharge = scenario.simulation.workload.createCharge(scenario.findKey(2), charge.merchant(), 100);
        List.of(charge, sameCardCharge, otherCardCharge).forEach(scenario::append);
        Refund refund = scenario.simulation.workload.createRefund(charge, 10);
        return List.of(
                refund,
                new Refund(refund.idempotencyKey(), charge.card(), charge.id(), 11),
                new Refund(refund.idempotencyKey(), sameCardCharge.card(), sameCardCharge.id(), 10),
                new Refund(refund.idempotencyKey(), otherCardCharge.card(), otherCardCharge.id(), 10));
    }
}
