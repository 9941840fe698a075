package com.nivaro.velocity.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class FetchTimeoutsTest {
    @Test
    void doublesTheTimeoutOfOneSourceUpToALimitUntilItSucceeds() {
        FetchTimeouts timeouts = new FetchTimeouts();
        for (int expectedMillis : new int[] {1500, 3000, 6000, 12_000, 24_000, 30_000, 30_000}) {
            assertThat(timeouts.getTimeoutMillis(1)).isEqualTo(expectedMillis);
            timeouts.recordExpiry(1, expectedMillis);
        }
        assertThat(timeouts.getTimeoutMillis(2)).isEqualTo(1500);

        timeouts.recordSuccess(1);
        assertThat(timeouts.getTimeoutMillis(1)).isEqualTo(1500);
    }
}
