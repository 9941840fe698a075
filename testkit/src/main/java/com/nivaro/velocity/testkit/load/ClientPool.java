package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.testkit.workload.PaymentsSchema;
import com.nivaro.velocity.testkit.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ThreadFactory;

/**
 * The clients of a run, equally many per zone. Client i is in zone {@code i % zoneCount}, and belongs to sender {@code i %
 * senderCount}. Its I/O thread runs on that sender's CPU, so a request stays in one CPU's cache. Thread-safe.
 */
final class ClientPool implements AutoCloseable {
    private static final ThreadFactory DEFAULT_THREAD_FACTORY =
            Thread.ofPlatform().name("load-client-", 0).daemon().factory();
    private static final int MAX_IN_FLIGHT_PER_CLIENT = 1 << 22;

    private final Workload workload;
    private final LoadOptions options;
    private final List<String> zones;
    private final int partitionCount;
    private final int connectionsPerClient;
    private final int clientCount;
    private final int senderCount;
    private final List<VelocityClient> clients = new ArrayList<>();

    private ClientPool(Workload workload, LoadOptions options, VelocityClient discoveryClient) {
        this.workload = workload;
        this.options = options;
        ClusterLayout layout = discoveryClient.getLayout();
        partitionCount = layout.getPartitionCount();
        connectionsPerClient = discoveryClient.getConnectionCount();
        zones = List.copyOf(new TreeSet<>(
                options.threadFactoryByZone().isEmpty()
                        ? layout.getNodes().stream().map(NodeAddress::zone).toList()
                        : options.threadFactoryByZone().keySet()));
        int clientsPerZone = Math.max(
                workload.sendersPerZone(),
                workload.lightClientCount() > 0
                        ? Math.ceilDiv(workload.lightClientCount(), zones.size())
                        : Math.ceilDiv(workload.connectionCount(), connectionsPerClient * zones.size()));
        clientCount = clientsPerZone * zones.size();
        senderCount = Math.min(
                clientCount,
                workload.getSenderCount(zones.size(), options.senderCpus().getCount()));
    }

    static ClientPool connect(Workload workload, LoadOptions options) {
        Map<String, ThreadFactory> factories = options.threadFactoryByZone();
        ClientPool pool;
        try (VelocityClient discoveryClient = VelocityClient.builder()
                .servers(options.servers())
                .tls(options.tls())
                .credential(options.credential())
                .threadFactory(factories.values().stream().findAny().orElse(DEFAULT_THREAD_FACTORY))
                .connect()) {
            requirePaymentsSchema(discoveryClient);
            pool = new ClientPool(workload, options, discoveryClient);
        }
        try {
            pool.connectClients();
        } catch (RuntimeException exception) {
            pool.close();
            throw exception;
        }
        return pool;
    }

    /** The card of a scorer is a local key, whose value has several fields. */
    private static String createAnyValue(VelocityClient client, String keyName) {
        int fieldCount = client.getSchema().streams().stream()
                .filter(stream -> stream.name().equals(PaymentsSchema.STREAM))
                .flatMap(stream -> stream.keys().stream())
                .filter(key -> key.name().equals(keyName))
                .mapToInt(key -> key.fieldIds().size())
                .findFirst()
                .orElse(1);
        return String.join(",", Collections.nCopies(fieldCount, "0"));
    }

    /** Fails at once on a cluster with another schema, instead of failing every request of the run. */
    private static void requirePaymentsSchema(VelocityClient client) {
        ReadOptions options = ReadOptions.DEFAULTS.withMaxStalenessMillis(ReadOptions.UNLIMITED_STALENESS_MILLIS);
        for (String keyName : List.of(PaymentsSchema.CARD, PaymentsSchema.MERCHANT)) {
            try {
                var aggregates = client.read(PaymentsSchema.STREAM, keyName, createAnyValue(client, keyName), options)
                        .aggregates();
                List.of(PaymentsSchema.COUNT, PaymentsSchema.SPEND).forEach(aggregates::getValue);
            } catch (VelocityException exception) {
                if (!exception.isRetryable()) {
                    throw exception;
                }
            }
        }
    }

    private void connectClients() {

        for (int index = 0; index < clientCount; index++) {
            clients.add(VelocityClient.builder()
                    .servers(options.servers())
                    .tls(options.tls())
                    .credential(options.credential())
                    .zone(zones.get(index % zones.size()))
                    .threadFactory(getThreadFactory(getSenderIndex(index)))
                    .shareIoThread(
                            workload.lightClientCount() > 0 && index >= senderCount
                                    ? clients.get(getSenderIndex(index))
                                    : null)
                    .observer(null)
                    .timeout(workload.timeout())
                    .maxInFlight(getMaxInFlightPerClient())
                    .connect());
        }
    }

    int getMaxInFlightPerClient() {
        return Math.clamp(workload.maxInFlight() / clientCount, 1, MAX_IN_FLIGHT_PER_CLIENT);
    }

    List<String> getZones() {
        return zones;
    }

    /** Returns a factory of threads in the zone and on the CPU of a sender. */
    ThreadFactory getThreadFactory(int senderIndex) {
        String zone = zones.get(senderIndex % zones.size());
        return options.senderCpus()
                .pinThreads(options.threadFactoryByZone().getOrDefault(zone, DEFAULT_THREAD_FACTORY), senderIndex);
    }

    int getSenderCount() {
        return senderCount;
    }

    int getSenderIndex(int clientIndex) {
        return clientIndex % clientCount % senderCount;
    }

    /** Takes {@code index} modulo the number of clients. */
    VelocityClient getClient(int index) {
        return clients.get(index % clients.size());
    }

    int getClientCount() {
        return clients.size();
    }

    int getConnectionCount() {
        return clients.size() * connectionsPerClient;
    }

    int getPartitionCount() {
        return partitionCount;
    }

    @Override
    public void close() {
        clients.forEach(VelocityClient::close);
    }
}
