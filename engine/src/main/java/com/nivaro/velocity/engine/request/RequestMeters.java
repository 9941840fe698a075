package com.nivaro.velocity.engine.request;

import com.nivaro.velocity.engine.host.Operation;
import com.nivaro.velocity.engine.host.ShardHost;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link RequestMeter} of each {@link Operation} of a shard. */
public final class RequestMeters {
    private final RequestMeter[] meters;

    public RequestMeters(ShardHost host) {
        meters = Stream.of(Operation.values())
                .map(operation -> new RequestMeter(operation, host::getMonotonicNanos, host.getObserver()))
                .toArray(RequestMeter[]::new);
    }

    @SuppressWarnings("EnumOrdinal") // The index never leaves this class.
    public RequestMeter.@Nullable Sample countRequest(FrameType type, long arrivalNanos) {
        return meters[Operation.fromFrameType(type).ordinal()].countRequest(arrivalNanos);
    }

    public long getRequestCount() {
        return Stream.of(meters).mapToLong(RequestMeter::getRequestCount).sum();
    }

    public void flushCounts() {
        for (RequestMeter meter : meters) {
            meter.flushCount();
        }
    }
}
