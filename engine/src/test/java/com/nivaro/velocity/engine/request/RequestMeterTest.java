package com.nivaro.velocity.engine.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.engine.host.Operation;
import com.nivaro.velocity.engine.host.ShardObserver;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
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

    @Test
    void timesNoRefusedRequest() {
        ClientSession session = new ClientSession() {
            @Override
            public ByteWriter beginResponse() {
                return new ByteWriter();
            }

            @Override
            public boolean isClosed() {
                return false;
            }
        };
        Supplier<Request> request = () -> new Request(session, 1, 0, 0, meter.countRequest(NOW_NANOS - LATENCY_NANOS));
        request.get().refuse(ErrorCode.NO_QUORUM, "");
        request.get().redirect(2, 1);
        assertThat(weights).isEmpty();
        request.get().answerEmpty();
        assertThat(weights).containsExactly(1L);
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
