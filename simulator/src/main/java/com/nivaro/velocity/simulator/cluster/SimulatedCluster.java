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

/** Nodes numbered from 1, in three zones in turn. Everything random in it derives from one generator. */
public final class SimulatedCluster implements AutoCloseable {
    /** The short window expires events during a run; the long one keeps them all. */
    public static final long SHORT_WINDOW_MILLIS = 700;

    public static final long LONG_WINDOW_MILLIS = 3_600_000;

    public static final long RESOLUTION_MILLIS = 250;
    public static final int DISTINCT_CAP = 2;
    public static final long RETENTION_MILLIS = 300;

    static final Schema SCHEMA = Schema.parse(
            """
            streams:
              transactions:
                fields:
                  card: string
                  merchant: string
                  amount: {type: int, min: 0, max: 999999999999}
                mutable_fields:
                  refunded: {type: int, default: 0}
                primary_key: card
                local_keys: {card_merchant: [card, merchant]}
                feature_sets: {all: {keys: [card, merchant, card_merchant]}}
                aggregates:
                  card: &card_aggregates
                    short_count: {function: count, window: %1$sms}
                    short_spend: {function: sum, field: amount, window: %1$sms}
                    long_count: {function: count, window: %2$sms}
                    long_spend: {function: sum, field: amount, window: %2$sms}
                    refunded_total: {function: sum, field: refunded, window: lifetime}
                    unrefunded_count: {function: count, window: %1$sms, where: event.refunded == 0}
                    mean_refund: {function: avg, field: refunded, window: %1$sms, resolution: %3$sms}
                    smallest: {function: min, field: amount, window: %1$sms}
                    largest: {function: max, field: amount, window: %1$sms, resolution: %3$sms}
                    merchants: {function: count_distinct, field: merchant, window: %1$sms, cap: %4$s}
                    first_merchant: {function: first, field: merchant, window: %1$sms, resolution: %3$sms}
                    last_merchant: {function: last, field: merchant, window: lifetime}
                  merchant:
                    short_count: {function: count, window: %1$sms}
                    short_spend: {function: sum, field: amount, window: %1$sms}
                    long_count: {function: count, window: %2$sms}
                    long_spend: {function: sum, field: amount, window: %2$sms}
                    refunded_total: {function: sum, field: refunded, window: lifetime}
                    unrefunded_count: {function: count, window: %1$sms, where: event.refunded == 0}
                    mean_refund: {function: avg, field: refunded, window: %1$sms, resolution: %3$sms}
                    smallest: {function: min, field: amount, window: %1$sms}
                    largest: {function: max, field: amount, window: %1$sms, resolution: %3$sms}
                    cards: {function: count_distinct, field: card, window: %1$sms, cap: %4$s}
                  card_merchant: *card_aggregates
                decisions:
                  refund:
                    target: event
                    parameters: {amount: {type: int, min: 1}}
                    require:
                      - {condition: "params.amount <= event.amount - event.refunded", reason: exceeds_refundable_amount}
                    update: {refunded: "event.refunded + params.amount"}
                  inspect: {target: event, parameters: {amount: int}}
              limits:
                fields: {card: string, amount: int}
                mutable_fields: {declined: {type: bool, default: false}}
                primary_key: card
                state: {available: {type: int, default: 10000}}
                aggregates:
                  card:
                    approved_spend: {function: sum, field: amount, window: 1h, where: "!event.declined"}
                    # Makes a start restore approved_spend from the stored events, which every decision then checks.
                    attempts: {function: count, window: 1h}
                required_decision: authorize
                decisions:
                  authorize:
                    target: append
                    require:
                      - {condition: "state.available + aggregates.approved_spend == 10000", reason: inconsistent}
                      - {condition: "event.amount <= state.available", reason: over_limit}
                    update: {available: "state.available - event.amount"}
                    on_decline: {declined: "true"}
              sessions:
                retention: %5$sms
                fields: {card: string}
                primary_key: card
                aggregates: {card: {count: {function: count, window: %5$sms}}}
              accounts:
                fields: {account: string, card: string, merchant: string, amount: int}
                mutable_fields: {declined: {type: bool, default: false}, released: {type: int, default: 0}}
                primary_key: account
                local_keys: {card: [account, card], card_merchant: [account, card, merchant]}
                state:
                  approval_count: {type: int, default: 0}
                  card_held: {type: int, default: 0, key: card}
                  card_blocked: {type: bool, default: false, key: card}
                aggregates:
                  account:
                    held: &held {function: sum, value: event.amount - event.released, window: 1h, where: "!event.declined"}
                    last_time: {function: last, field: time, window: lifetime}
                  card:
                    held: *held
                    recent: {function: sum, value: event.amount - event.released, window: %1$sms, where: outcome.approved}
                    largest: {function: max, field: amount, window: lifetime, where: outcome.approved}
                    declining: {function: count_distinct, field: merchant, window: 1h, where: "!outcome.approved"}
                  card_merchant:
                    count: {function: count, window: %1$sms}
                    mean: {function: avg, value: event.amount - event.released, window: 1h, where: outcome.approved}
                    spread: {function: stddev, value: event.amount - event.released, window: 1h, where: outcome.approved}
                  merchant:
                    held: *held
                    latest: {function: max, field: time, window: lifetime, where: outcome.approved}
                decisions:
                  authorize:
                    target: append
                    parameters: {card_limit: int, account_limit: int}
                    require:
                      - {condition: "state.card_held == aggregates.card.held", reason: inconsistent}
                      - {condition: "!state.card_blocked", reason: card_blocked}
                      - {condition: "aggregates.card.recent + event.amount <= params.card_limit", reason: recent_limit}
                      - {condition: "aggregates.card.held + event.amount <= params.card_limit", reason: card_limit}
                      - {condition: "aggregates.held + event.amount <= params.account_limit", reason: account_limit}
                    update: {card_held: "state.card_held + event.amount", approval_count: "state.approval_count + 1"}
                    on_decline: {declined: "true"}
                  reverse:
                    target: event
                    if_missing: reject_event
                    parameters: {amount: int}
                    require:
                      - {condition: "!event.declined", reason: charge_declined}
                      - {condition: "params.amount <= event.amount - event.released", reason: exceeds_hold}
                    update: {released: "event.released + params.amount", card_held: "state.card_held - params.amount"}
                  block_card: {target: key, key: card, parameters: {blocked: bool}, update: {card_blocked: params.blocked}}
              payments:
                fields: {card: string, merchant: string, amount: int, note: string}
                mutable_fields: {refunded: {type: int, default: 0}}
                primary_key: card
                composite_keys: {merchant_card: [merchant, card]}
                state: {decision_count: {type: int, default: 0}}
                aggregates:
                  card: &payment_aggregates
                    count: {function: count, window: lifetime}
                    refunded: {function: sum, field: refunded, window: lifetime}
                    recent: {function: count, window: %1$sms}
                  merchant: *payment_aggregates
                  merchant_card: *payment_aggregates
                decisions:
                  authorize: {target: append, update: {decision_count: "state.decision_count + 1"}}
                  refund:
                    target: event
                    parameters: {amount: {type: int, min: 1}, note: string}
                    require:
                      - {condition: "params.amount <= event.amount - event.refunded", reason: exceeds_refundable_amount}
                    update: {refunded: "event.refunded + params.amount", decision_count: "state.decision_count + 1"}
            """.formatted(SHORT_WINDOW_MILLIS, LONG_WINDOW_MILLIS, RESOLUTION_MILLIS, DISTINCT_CAP, RETENTION_MILLIS),
            "simulator");

    private final Scheduler scheduler;
    private final ClusterSettings settings;
    private final SplittableRandom random;
    private final ClusterObserver observer;
    private final SimulatedMetadata metadata;
    private final SimulatedSchemas schemas = new SimulatedSchemas(this);
    private final Divergences divergences = new Divergences();
    private final FeatureActivation featureActivation = new FeatureActivation(this);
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
        List<NodeAddress> addresses = IntStream.rangeClosed(1, settings.initialNodeCount())
                .mapToObj(SimulatedCluster::createAddress)
                .toList();
        metadata = new SimulatedMetadata(
                this, new ClusterLayout(new UUID(0, 1), settings.partitionCount(), addresses), random.split());
        network = new Network(this, random.split());
        IntStream.rangeClosed(1, settings.nodeCount()).forEach(id -> nodes.add(new SimulatedNode(this, id)));
    }

    public static int getZoneIndex(int nodeId) {
        return (nodeId - 1) % ClusterLayout.ZONE_COUNT;
    }

    public static NodeAddress createAddress(int nodeId) {
        return new NodeAddress(nodeId, "zone" + (getZoneIndex(nodeId) + 1), "node" + nodeId, 1);
    }

    public static SchemaDescriptor.Stream getStream() {
        return SCHEMA.getDescriptor().streams().getFirst();
    }

    public List<Integer> listPeerIds(int nodeId) {
        return IntStream.rangeClosed(1, nodes.size())
                .filter(id -> id != nodeId)
                .boxed()
                .toList();
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public SimulatedSchemas getSchemas() {
        return schemas;
    }

    public SimulatedMetadata getMetadata() {
        return metadata;
    }

    /** Returns the newest map, which the nodes may not have yet. */
    public ClusterLayout getLayout() {
        return metadata.getLayout();
    }

    public Divergences getDivergences() {
        return divergences;
    }

    public FeatureActivation getFeatureActivation() {
        return featureActivation;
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

    /** Returns the nodes in the newest map. */
    public List<SimulatedNode> listMembers() {
        return getLayout().getNodes().stream().map(node -> getNode(node.id())).toList();
    }

    public List<SimulatedNode> listHolders(int partition) {
        return getLayout().getHolders(partition).stream()
                .map(node -> getNode(node.id()))
                .toList();
    }

    public boolean isHolder(SimulatedNode node) {
        return !getLayout().getPartitions(node.getId(), 0, 1).isEmpty();
    }

    /** Returns whether a replica that lost its marker would wait for a destroyed node, and so for the operator. */
    public boolean hasDestroyedHolder() {
        return nodes.stream().anyMatch(node -> node.isDestroyed() && isHolder(node));
    }

    /** Returns whether losing the disk of {@code node} now leaves every acknowledged write on some other disk. */
    public boolean canLoseDisk(SimulatedNode node) {
        return !hasDestroyedHolder()
                && listPeerIds(node.getId()).stream()
                        .noneMatch(peerId -> getNode(peerId).getDisk().isAwaitingRepair());
    }

    /** Returns a key of {@code partition} that starts with {@code prefix}. */
    public String findKey(String prefix, int partition) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> prefix + index)
                .filter(key -> getLayout().findPartition(key) == partition)
                .findFirst()
                .orElseThrow();
    }

    /** Returns whether the other replicas can replace {@code node} unaided. */
    public boolean canDestroyNode(SimulatedNode node) {
        return !hasDestroyedHolder()
                && listPeerIds(node.getId()).stream()
                        .noneMatch(peerId -> getNode(peerId).getDisk().isAwaitingVerification());
    }

    public boolean isServing() {
        return listMembers().stream().allMatch(SimulatedNode::isServing);
    }

    /** Returns the owner in the highest epoch that a running node knows, or else the preferred owner. */
    public SimulatedNode findOwner(int partition) {
        return getNode(nodes.stream()
                .flatMap(node -> node.getOwners().stream())
                .filter(owner -> owner.partition() == partition)
                .max(Comparator.comparingLong(PartitionOwner::epoch))
                .map(PartitionOwner::nodeId)
                .orElse(getLayout().getPreferredOwner(partition).id()));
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

    public ClusterSettings getSettings() {
        return settings;
    }

    ClusterObserver getObserver() {
        return observer;
    }

    SplittableRandom splitRandom() {
        return random.split();
    }
}
