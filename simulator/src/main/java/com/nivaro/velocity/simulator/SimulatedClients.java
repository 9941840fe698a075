package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.simulator.cluster.ClusterObserver;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.Scheduler;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.cluster.SimulatedNode;
import com.nivaro.velocity.simulator.history.Exchange;
import com.nivaro.velocity.simulator.history.History;
import com.nivaro.velocity.simulator.history.Invariant;
import com.nivaro.velocity.simulator.history.Operation;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bind;
import com.nivaro.velocity.simulator.history.Operation.Refund;
import com.nivaro.velocity.simulator.history.Operation.Write;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Bound;
import com.nivaro.velocity.simulator.history.Response.Refusal;
import com.nivaro.velocity.simulator.history.WireFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * The clients of a run. They reach every node, also one that is cut off from its peers, and record each response in the
 * history, also one that arrives after its timeout.
 */
final class SimulatedClients implements ClusterObserver {
    private static final long ATTEMPT_TIMEOUT_MILLIS = 120;
    private static final long MAX_REQUEST_DELAY_NANOS = 400 * MILLISECOND;
    private static final Refusal TIMEOUT =
            new Refusal(ErrorCode.OUTCOME_UNKNOWN, "client timeout", NodeAddress.NO_NODE);

    /** One request to one node. */
    private static final class Attempt {
        final Operation operation;
        final int nodeId;
        final Consumer<Response> callback;
        long sentNanos;
        boolean isComplete;
        boolean isAnswered;

        Attempt(Operation operation, int nodeId, Consumer<Response> callback) {
            this.operation = operation;
            this.nodeId = nodeId;
            this.callback = callback;
        }
    }

    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final SimulatedCluster cluster;
    private final History history = new History();
    private final List<Attempt> attempts = new ArrayList<>();
    private final SequencedSet<Append> submittedAppends = new LinkedHashSet<>();
    private final Map<Integer, Integer> ownerHints = new HashMap<>();
    private IntConsumer configurationListener = _ -> {};
    private double delayProbability;
    private int openOperationCount;
    private int travellingRequestCount;

    /** Creates the clients and the cluster that they observe. */
    SimulatedClients(ClusterSettings settings, SplittableRandom random) {
        this.random = random.split();
        scheduler = new Scheduler();
        cluster = new SimulatedCluster(scheduler, settings, random.split(), this);
    }

    SimulatedCluster getCluster() {
        return cluster;
    }

    History getHistory() {
        return history;
    }

    List<Append> getSubmittedAppends() {
        return List.copyOf(submittedAppends);
    }

    /** Returns the operation of each attempt to which no node has responded. */
    List<Operation> listUnansweredAttempts() {
        return attempts.stream()
                .filter(attempt -> !attempt.isAnswered)
                .map(attempt -> attempt.operation)
                .toList();
    }

    /** Sets the probability that a request is held up, so that it can arrive after its own retry. */
    void setDelayProbability(double probability) {
        delayProbability = probability;
    }

    /** Returns whether every retried operation has a definite outcome and no request is in transit. */
    boolean isIdle() {
        return openOperationCount == 0 && travellingRequestCount == 0;
    }

    /** Sends one attempt. {@code callback} gets its response, or an unknown outcome if none comes in time. */
    void sendAttempt(Operation operation, int nodeId, long timeoutMillis, Consumer<Response> callback) {
        Append append = operation.findAppend();
        if (append != null) {
            submittedAppends.add(append);
        }
        Attempt attempt = new Attempt(operation, nodeId, callback);
        int partition = findPartition(operation);
        byte[] frame = WireFormat.encodeRequest(operation, attempts.size(), partition, timeoutMillis);
        attempts.add(attempt);
        travellingRequestCount++;
        long maxDelayNanos = random.nextDouble() < delayProbability ? MAX_REQUEST_DELAY_NANOS : MILLISECOND;
        scheduler.schedule(random.nextLong(maxDelayNanos), () -> {
            travellingRequestCount--;
            attempt.sentNanos = scheduler.getNowNanos();
            cluster.getNode(nodeId).receiveRequest(partition, frame);
        });
        scheduler.schedule((timeoutMillis + 20) * MILLISECOND, () -> completeAttempt(attempt, TIMEOUT));
    }

    /** Retries a write, following the owner, until its outcome is definite. */
    void executeWrite(Write write, Consumer<Response> callback) {
        int nodeId = random.nextInt(4) == 0
                ? pickNodeId(write)
                : ownerHints.getOrDefault(findPartition(write), pickNodeId(write));
        execute(write, nodeId, callback);
    }

    /** Binds the idempotency key and, unless that is a conflict, decides. */
    void executeRefund(Refund refund, Consumer<Response> callback) {
        executeWrite(new Bind(refund), response -> {
            if (response instanceof Bound) {
                executeWrite(refund, callback);
            } else {
                callback.accept(response);
            }
        });
    }

    /** Retries until the outcome is definite: a write wherever the owner is, and anything else at {@code nodeId}. */
    void execute(Operation operation, int nodeId, Consumer<Response> callback) {
        openOperationCount++;
        sendAttempt(operation, nodeId, ATTEMPT_TIMEOUT_MILLIS, response -> {
            if (response instanceof Refusal refusal && refusal.code().isRetryable()) {
                boolean isRedirect = refusal.ownerNodeId() != NodeAddress.NO_NODE;
                int writeNodeId = isRedirect ? refusal.ownerNodeId() : pickNodeId(operation);
                scheduler.schedule(random.nextLong((isRedirect ? 2 : 80) * MILLISECOND), () -> {
                    openOperationCount--;
                    execute(operation, operation instanceof Write ? writeNodeId : nodeId, callback);
                });
                return;
            }
            openOperationCount--;
            if (operation instanceof Write) {
                ownerHints.put(findPartition(operation), nodeId);
            }
            callback.accept(response);
        });
    }

    /** Returns a replica of the operation's partition, or sometimes any node, as a client with an old map would. */
    int pickNodeId(Operation operation) {
        List<SimulatedNode> nodes = random.nextInt(6) == 0 ? cluster.getNodes() : listHolders(operation);
        return nodes.get(random.nextInt(nodes.size())).getId();
    }

    List<SimulatedNode> listHolders(Operation operation) {
        return cluster.listHolders(findPartition(operation));
    }

    /** Sets what runs, with the partition, whenever a replica appends a configuration. */
    void setConfigurationListener(IntConsumer listener) {
        configurationListener = listener;
    }

    @Override
    public void onConfigurationAppended(int partition) {
        configurationListener.accept(partition);
    }

    @Override
    public void onMoveCompleted(int partition) {
        long index = history.getAcknowledgedIndex(partition);
        long zoneCount = cluster.listHolders(partition).stream()
                .filter(node -> node.getDisk().coversIndex(partition, index))
                .count();
        Invariant.P2_DURABLE_AFTER_MOVE.check(
                zoneCount >= 2, "fewer than two zones have the partition's index", partition, index);
    }

    @Override
    public void onResponse(ByteReader frame) {
        FrameType.read(frame);
        Attempt attempt = attempts.get(frame.readVarInt());
        attempt.isAnswered = true;
        Response response = WireFormat.decodeResponse(attempt.operation, findPartition(attempt.operation), frame);
        history.addExchange(
                new Exchange(attempt.operation, attempt.nodeId, attempt.sentNanos, scheduler.getNowNanos(), response));
        scheduler.schedule(random.nextLong(MILLISECOND), () -> completeAttempt(attempt, response));
    }

    @Override
    public void onEntryDurable(int nodeId, int partition, LogEntry entry) {
        history.addDurableEntry(SimulatedCluster.getZoneIndex(nodeId), partition, entry);
    }

    @Override
    public void onOwnerChanged(PartitionOwner owner) {
        history.addOwner(owner);
    }

    private int findPartition(Operation operation) {
        var key = new ByteWriter();
        operation.listRoutingValues().forEach(value -> PackedText.write(key, value));
        return ClusterLayout.findPartition(
                key.getArray(), 0, key.getSize(), cluster.getLayout().getPartitionCount());
    }

    private static void completeAttempt(Attempt attempt, Response response) {
        if (!attempt.isComplete) {
            attempt.isComplete = true;
            attempt.callback.accept(response);
        }
    }
}
