package com.nivaro.velocity.simulator.cluster;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;

/** Three nodes in three zones, numbered from 1. Everything random in it derives from one generator. */
public final class SimulatedCluster implements AutoCloseable {
    public static final int NODE_COUNT = 3;

    /** The short window expires events during a run; the long one keeps them all. */
    public static final long SHORT_WINDOW_MILLIS = 700;

    public static final long LONG_WINDOW_MILLIS = 3_600_000;

    static final Schema SCHEMA = Schema.parse("""
            streams:
              transactions:
                fields:
                  card: string
                  merchant: string
                  amount: {type: int, min: 0, max: 999999999999}
                mutable_fields:
                  refunded: {type: int, default: 0}
                primary_key: card
                aggregates:
                  card:
                    short_count: {function: count, window: %1$dms}
                    short_spend: {function: sum, field: amount, window: %1$dms}
                    long_count: {function: count, window: %2$dms}
                    long_spend: {function: sum, field: amount, window: %2$dms}
                  merchant:
                    short_count: {function: count, window: %1$dms}
                    short_spend: {function: sum, field: amount, window: %1$dms}
                    long_count: {function: count, window: %2$dms}
                    long_spend: {function: sum, field: amount, window: %2$dms}
                decisions:
                  refund:
                    target: event
                    parameters: {amount: {type: int, min: 1}}
                    require:
                      - {condition: "params.amount <= event.amount - event.refunded", reason: exceeds_refundable_amount}
                    update: {refunded: "event.refunded + params.amount"}
            """.formatted(SHORT_WINDOW_MILLIS, LONG_WINDOW_MILLIS), "simulator");

    private final Scheduler scheduler;
    private final ClusterSettings settings;
    private final SplittableRandom random;
    private final ClusterObserver observer;
    private final ClusterLayout layout;
    private final Network network;
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final Map<String, Long> eventCounts = new TreeMap<>();

    /** Creates the nodes with empty disks, not yet started. */
    public SimulatedCluster(
            Scheduler scheduler, ClusterSettings settings, SplittableRandom random, ClusterObserver observer) {
        this.scheduler = scheduler;
        this.settings = settings;
        this.random = random;
        this.observer = observer;
        List<NodeAddress> addresses = IntStream.rangeClosed(1, NODE_COUNT)
                .mapToObj(id -> new NodeAddress(id, "zone" + id, "node" + id, 1))
                .toList();
        layout = new ClusterLayout(new UUID(0, 1), settings.partitionCount(), addresses);
        network = new Network(this, random.split());
        addresses.forEach(address -> nodes.add(new SimulatedNode(this, address.id())));
    }

    public static SchemaDescriptor.Stream getStream() {
        return SCHEMA.getDescriptor().streams().getFirst();
    }

    public static List<Integer> listPeerIds(int nodeId) {
        return List.of(nodeId % NODE_COUNT + 1, (nodeId + 1) % NODE_COUNT + 1);
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public ClusterLayout getLayout() {
        return layout;
    }

    public Network getNetwork() {
        return network;
    }

    public List<SimulatedNode> getNodes() {
        return Collections.unmodifiableList(nodes);
    }

    public SimulatedNode getNode(int nodeId) {
        return nodes.get(nodeId - 1);
    }

    public boolean isServing() {
        return nodes.stream().allMatch(SimulatedNode::isServing);
    }

    /** Returns the owner in the highest epoch that a running node knows, or else the preferred owner. */
    public SimulatedNode findOwner(int partition) {
        return getNode(nodes.stream()
                .flatMap(node -> node.getOwners().stream())
                .filter(owner -> owner.partition() == partition)
                .max(Comparator.comparingLong(PartitionOwner::epoch))
                .map(PartitionOwner::nodeId)
                .orElse(layout.getPreferredOwner(partition).id()));
    }

    /** Counts an occurrence, so that a run can show which paths it reached. */
    public void countEvent(String name) {
        eventCounts.merge(name, 1L, Long::sum);
    }

    public Map<String, Long> getEventCounts() {
        return Collections.unmodifiableMap(eventCounts);
    }

    /** Frees the off-heap memory of all nodes. */
    @Override
    public void close() {
        nodes.forEach(SimulatedNode::stopProcess);
    }

    ClusterSettings getSettings() {
        return settings;
    }

    ClusterObserver getObserver() {
        return observer;
    }

    SplittableRandom splitRandom() {
        return random.split();
    }
}
