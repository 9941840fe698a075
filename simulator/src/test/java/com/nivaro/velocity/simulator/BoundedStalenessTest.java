package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.DeltaSubscriptionTest.createScenarioWithSourceOnNodes4To6;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import java.util.List;
import org.junit.jupiter.api.Test;

class BoundedStalenessTest {
    @Test
    void keepsASecondaryKeyRecentBetweenRareReads() {
        try (Scenario scenario = createScenarioWithSourceOnNodes4To6()) {
            scenario.append(scenario.createCharge(5));
            ReadAggregates read = new ReadAggregates(true, scenario.findKey(1), new Bounds(1_000, List.of()));
            scenario.read(read, 2);

            for (int count = 0; count < 20; count++) {
                scenario.runForMillis(437);
                assertThat(scenario.read(read, 2).header().stalenessMillis()).isLessThanOrEqualTo(35);
            }
        }
    }
}
