package com.nivaro.velocity.engine.context;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.host.FakeShardHost;
import org.junit.jupiter.api.Test;

class ClockSamplerTest {
    private final FakeShardHost host = new FakeShardHost();
    private final ClockSampler sampler =
            new ClockSampler(1, host, new LayoutHolder(FakeShardHost.LAYOUT), host.createMessenger(), 0);

    @Test
    void asksEachPeerOncePerIntervalAndAgainAfterAStepOfTheWallClock() {
        assertThat(countRequests()).isOne();
        host.advanceClocks(49);
        assertThat(countRequests()).isZero();
        host.advanceClocks(1);
        assertThat(countRequests()).isOne();
        host.wallMillis -= 1_000;
        assertThat(countRequests()).isOne();
        assertThat(host.takeMessageTypes(1)).isEmpty();
    }

    @Test
    void measuresNothingAcrossTimeThatTheMonotonicClockHasLost() {
        long beforeNanos = sampler.readClocks();
        host.advanceClocks(10);
        sampler.readClocks();
        assertThat(sampler.canMeasureSince(beforeNanos)).isTrue();

        host.wallMillis += 1_000;
        host.advanceClocks(1);
        long afterNanos = sampler.readClocks();
        assertThat(sampler.canMeasureSince(beforeNanos)).isFalse();
        assertThat(sampler.canMeasureSince(afterNanos)).isTrue();
    }

    @Test
    void measuresNothingAcrossABackwardStepOfBothClocks() {
        long beforeNanos = sampler.readClocks();
        host.advanceClocks(-2_000);
        sampler.readClocks();
        assertThat(sampler.canMeasureSince(beforeNanos)).isFalse();
    }

    private int countRequests() {
        sampler.poll(new int[] {0, 1, 2}, sampler.readClocks());
        return host.takeMessageTypes(2).size();
    }
}
