package com.nivaro.velocity.simulator;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.FrameType;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.raft.LogEntry;
import com.nivaro.velocity.simulator.cluster.ClusterObserver;
import com.nivaro.velocity.simulator.cluster.ClusterSettings;
import com.nivaro.velocity.simulator.cluster.Scheduler;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.history.Exchange;
import com.nivaro.velocity.simulator.history.History;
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
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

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
    private final List<Append> submittedAppends = new ArrayList<>();
    private final Map<Integer, Integer> ownerHints = new HashMap<>();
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
        return submittedAppends;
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
        if (operation instanceof Append append && !submittedAppends.contains(append)) {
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
        int nodeId =
                random.nextInt(4) == 0 ? pickNodeId() : ownerHints.getOrDefault(findPartition(write), pickNodeId());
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
                int writeNodeId = isRedirect ? refusal.ownerNodeId() : pickNodeId();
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

    int pickNodeId() {
        return 1 + random.nextInt(SimulatedCluster.NODE_COUNT);
    }

    @Override
    public void onResponse(ByteReader frame) {
        FrameType.read(frame);
        Attempt attempt = attempts.get(frame.readVarInt());
        Response response = WireFormat.decodeResponse(attempt.operation, findPartition(attempt.operation), frame);
        history.addExchange(
                new Exchange(attempt.operation, attempt.nodeId, attempt.sentNanos, scheduler.getNowNanos(), response));
        scheduler.schedule(random.nextLong(MILLISECOND), () -> completeAttempt(attempt, response));
    }

    @Override
    public void onEntryDurable(int nodeId, int partition, LogEntry entry) {
        history.addDurableEntry(nodeId, partition, entry);
    }

    @Override
    public void onOwnerChanged(PartitionOwner owner) {
        history.addOwner(owner);
    }

    private int findPartition(Operation operation) {
        return cluster.getLayout().findPartition(operation.getRoutingKey());
    }

    private static void completeAttempt(Attempt attempt, Response response) {
        if (!attempt.isComplete) {
            attempt.isComplete = true;
            attempt.callback.accept(response);
        }
    }
}
