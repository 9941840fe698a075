package com.nivaro.velocity.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DescriptorBudgetTest {
    @ParameterizedTest
    @ValueSource(longs = {1024, 4096, 65_536, 1 << 20, 1L << 32})
    void reservesAQuarterAndAtLeast512DescriptorsForTheNode(long limit) {
        DescriptorBudget budget = DescriptorBudget.fromLimit(limit);
        long reservedCount = limit - budget.clientCount() - budget.handshakeCount() - budget.httpConnectionCount();
        assertThat(reservedCount).isGreaterThanOrEqualTo(Math.max(512, limit / 4));
        assertThat(budget.httpConnectionCount()).isBetween(192, 8192);
    }
}
