package com.nivaro.velocity.client;

import com.nivaro.velocity.client.admin.ClusterInitializer;
import com.nivaro.velocity.client.internal.call.CallExecutor;
import com.nivaro.velocity.client.internal.connection.Handshake;
import com.nivaro.velocity.client.internal.routing.ClientOptions;
import com.nivaro.velocity.client.metrics.CallObserver;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/** Configures a {@link VelocityClient}. Only {@link #servers} is required. */
public final class VelocityClientBuilder {
    private static final Duration MIN_CONNECT_TIMEOUT = Duration.ofSeconds(5);

    private List<InetSocketAddress> servers = List.of();
    private @Nullable String zone;
    private Duration timeout = Duration.ofSeconds(2);
    private ThreadFactory threadFactory = new DefaultThreadFactory("velocity-client", true);
    private @Nullable VelocityClient ioThreadUser;
    private boolean readYourWrites;
    private boolean checksClock = true;
    private int maxInFlight = 65_536;
    private @Nullable ClientTls tls;
    private @Nullable Credential credential;
    private @Nullable CallObserver observer = CallObserver.findDefault();

    VelocityClientBuilder() {}

    /** Sets the comma-separated {@code host:port} addresses of one or more nodes; the others are discovered. */
    public VelocityClientBuilder servers(String addresses) {
        servers = Arrays.stream(addresses.split(",", -1))
                .map(address -> parseAddress(address.strip()))
                .toList();
        return this;
    }

    /** Sets the zone whose replicas serve reads. The default is the zone of the first server that answers. */
    public VelocityClientBuilder zone(String zoneName) {
        zone = zoneName;
        return this;
    }

    /** Sets the default timeout of a call, retries included. The default is 2 s. */
    public VelocityClientBuilder timeout(Duration callTimeout) {
        CallExecutor.toTimeoutNanos(callTimeout);
        timeout = callTimeout;
        return this;
    }

    /** Sets the source of the client's one I/O thread, which creates all of its sockets. */
    public VelocityClientBuilder threadFactory(ThreadFactory factory) {
        threadFactory = factory;
        return this;
    }

    /**
     * Runs the client on the I/O thread of {@code other}, which then ends with the last of its clients. That saves a thread,
     * and most wake-ups of clients with few requests each. Off by default, because a slow callback delays all of these
     * clients. Turn it on in a process with many clients ({@code journal/design/many-clients.md}).
     */
    public VelocityClientBuilder shareIoThread(@Nullable VelocityClient other) {
        ioThreadUser = other;
        return this;
    }

    /**
     * Makes bounded-stale and partial reads reflect every write that this client has had acknowledged. Off by default,
     * because such reads then wait for replication, and fail on a cut-off replica. Turn it on instead of passing tokens
     * by hand.
     */
    public VelocityClientBuilder readYourWrites(boolean enabled) {
        readYourWrites = enabled;
        return this;
    }

    /**
     * Sets whether nodes compare this machine's wall clock with cluster time, as they do by default. Beyond their
     * {@code clock_tolerance}, aggregates are then named as incomplete, and decisions fail with {@code NO_QUORUM}. Turn it off only
     * on a machine whose clock is known to be wrong.
     */
    public VelocityClientBuilder checkClock(boolean enabled) {
        checksClock = enabled;
        return this;
    }

    /** Sets how many requests may be unfinished; further ones fail with {@code OVERLOADED}. The default is 65,536. */
    public VelocityClientBuilder maxInFlight(int requestCount) {
        if (requestCount < 1 || requestCount > ClientOptions.MAX_IN_FLIGHT_LIMIT) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    "maxInFlight=%s is outside 1 to %s".formatted(requestCount, ClientOptions.MAX_IN_FLIGHT_LIMIT));
        }
        maxInFlight = requestCount;
        return this;
    }

    /** Turns TLS on, as in {@code tls(ClientTls.fromCaFile(path))}. The default, null, is plaintext. */
    public VelocityClientBuilder tls(@Nullable ClientTls clientTls) {
        tls = clientTls;
        return this;
    }

    /** Sets what the client authenticates with, as in {@code Credential.fromFile(path)}. The default is null: nothing. */
    public VelocityClientBuilder credential(@Nullable Credential clientCredential) {
        credential = clientCredential;
        return this;
    }

    /**
     * Sets what is told about latency, retries and errors, as in {@code observer(new MicrometerObserver(registry))}, or
     * null for nothing. The default is Micrometer's global registry if Micrometer is present.
     */
    public VelocityClientBuilder observer(@Nullable CallObserver callObserver) {
        observer = callObserver;
        return this;
    }

    /** Returns a client that connects in the background. Its calls wait for a node until their own timeout. */
    public VelocityClient build() {
        return new VelocityClient(createOptions(), ioThreadUser);
    }

    /** Returns a client once a node has answered. Throws {@code NO_QUORUM} after the timeout or 5 s, whichever is longer. */
    public VelocityClient connect() {
        VelocityClient client = build();
        try {
            client.waitForCluster(timeout.compareTo(MIN_CONNECT_TIMEOUT) > 0 ? timeout : MIN_CONNECT_TIMEOUT);
            return client;
        } catch (RuntimeException exception) {
            client.close();
            throw exception;
        }
    }

    /**
     * Creates the cluster if every configured node has an empty disk, and waits up to the timeout for them to start.
     * Returns false, and changes nothing, if the cluster exists.
     */
    public boolean initializeCluster() {
        try {
            return new ClusterInitializer(createOptions()).initializeCluster();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new VelocityException(ErrorCode.OUTCOME_UNKNOWN, "interrupted while initializing the cluster");
        }
    }

    private ClientOptions createOptions() {
        if (servers.isEmpty()) {
            throw new VelocityException(ErrorCode.INVALID_INPUT, "servers is required");
        }
        Handshake handshake = new Handshake(
                tls == null ? null : tls::createEngine,
                credential == null ? null : credential.getSecret(),
                credential == null ? receiver -> {} : credential::requirePlaintextAllowed,
                checksClock);
        return new ClientOptions(
                servers,
                zone,
                timeout,
                threadFactory,
                readYourWrites,
                maxInFlight,
                handshake,
                ClockLabels::labelAnswer,
                observer);
    }

    /** Parses {@code host:port}, without resolving the host. */
    public static InetSocketAddress parseAddress(String address) {
        int colonIndex = address.lastIndexOf(':');
        String portText = address.substring(colonIndex + 1);
        int port = portText.matches("[0-9]{1,5}") ? Integer.parseInt(portText) : 0;
        if (colonIndex < 1 || port < 1 || port > 65_535) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    "server address '%s' must be host:port, with a port from 1 to 65535".formatted(address));
        }
        return InetSocketAddress.createUnresolved(address.substring(0, colonIndex), port);
    }
}
