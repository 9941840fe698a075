package com.nivaro.velocity.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ForwardingRampTest {
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    private final ForwardingRamp ramp = new ForwardingRamp(0);

    @Test
    void recoversFromOneFailureWithinHalfASecond() {
        assertThat(ramp.getShare(0)).isOne();
        ramp.recordFailure(0);
        assertThat(ramp.getShare(0)).isZero();
        assertThat(ramp.getShare(SECOND / 2)).isOne();
    }

    @Test
    void risesSlowlyAfterLongFailuresAndThenForgetsThem() {
        for (long nowNanos = 0; nowNanos <= 6 * SECOND; nowNanos += SECOND / 10) {
            ramp.recordFailure(nowNanos);
        }
        assertThat(ramp.getShare(7 * SECOND)).isBetween(0.00001, 0.001);
        assertThat(ramp.getShare(16 * SECOND)).isOne();

        ramp.recordFailure(30 * SECOND);
        assertThat(ramp.getShare(31 * SECOND)).isOne();
    }
}
