package com.nivaro.velocity.client;

import com.nivaro.velocity.client.metrics.CallObserver;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/** The settings of {@link VelocityClientBuilder}. */
record ClientOptions(
        List<InetSocketAddress> servers,
        @Nullable String zone,
        Duration timeout,
        ThreadFactory threadFactory,
        boolean readYourWrites,
        int maxInFlight,
        @Nullable ClientTls tls,
        @Nullable Credential credential,
        @Nullable CallObserver observer) {}
