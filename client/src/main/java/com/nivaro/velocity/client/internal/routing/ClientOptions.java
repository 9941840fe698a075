package com.nivaro.velocity.client.internal.routing;

import com.nivaro.velocity.client.internal.connection.Handshake;
import com.nivaro.velocity.client.metrics.CallObserver;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/** The settings of the client's builder. */
public record ClientOptions(
        List<InetSocketAddress> servers,
        @Nullable String zone,
        Duration timeout,
        ThreadFactory threadFactory,
        boolean readYourWrites,
        int maxInFlight,
        Handshake handshake,
        AnswerLabeler labeler,
        @Nullable CallObserver observer) {
    public static final int MAX_IN_FLIGHT_LIMIT = 1 << 22;
}
