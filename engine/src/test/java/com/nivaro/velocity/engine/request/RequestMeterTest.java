package com.nivaro.velocity.engine.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.host.Operation;
import com.nivaro.velocity.engine.host.ShardObserver;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestMeterTest implements ShardObserver {
    private static final long NOW_NANOS = 500;
    private static final long LATENCY_NANOS = 30;

    private final RequestMeter meter = new RequestMeter(Operation.APPEND, () -> NOW_NANOS, this);
    private final List<Long> weights = new ArrayList<>();
    private long reportedCount;

    @Override
    public void addRequests(Operation operation, long requestCount) {
        reportedCount += requestCount;
    }

    @Override
    public void addLatencySample(Operation operation, long latencyNanos, long weight) {
        assertThat(latencyNanos).isEqualTo(LATENCY_NANOS);
        weights.add(weight);
    }

    @Test
    void samplesFewOfManyRequestsAndAllOfFewAndCountsAll() {
        assertThat(runInterval(100_000)).hasSize(100_000);
        assertThat(runInterval(100_000)).hasSize(100).containsOnly(1_000L);
        assertThat(runInterval(7)).isEmpty();
        assertThat(runInterval(3))
                .as("the untimed requests count in the next sample")
                .containsExactly(8L, 1L, 1L);
        assertThat(reportedCount).isEqualTo(200_010);
    }

    private List<Long> runInterval(int requestCount) {
        weights.clear();
        for (int index = 0; index < requestCount; index++) {
            meter.countRequest(NOW_NANOS - LATENCY_NANOS).recordResponse();
        }
        meter.flushCount();
        return weights;
    }
}
