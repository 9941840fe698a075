package com.nivaro.velocity.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.raft.context.RaftOptions;
import com.nivaro.velocity.raft.message.Message;
import com.nivaro.velocity.raft.quorum.Member;
import com.nivaro.velocity.raft.quorum.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** One replica per given zone, of which the first three vote. They advance in steps of one millisecond. A message takes one step. Node 1 is preferred. */
public final class TestGroup {
    private static final int TIMEOUT_STEP_COUNT = 20_000;

    private record Envelope(int fromNodeId, int toNodeId, byte[] body, long arrivalNanos) {}

    public Membership membership;
    final RaftOptions options;
    public final List<TestNode> nodes;

    /** Given the sender and the receiver, decides whether a message is lost. */
    public BiPredicate<Integer, Integer> isLinkCut = (_, _) -> false;

    /** Given the receiver, decides whether a message is lost for good. */
    public BiPredicate<Integer, Message> isMessageLost = (_, _) -> false;

    public long nowNanos;
    int messageDelayMillis;
    long startCount;
    public long highestOwnedEpoch;

    private final List<Envelope> messages = new ArrayList<>();
    private final List<Envelope> lostMessages = new ArrayList<>();

    public TestGroup(RaftOptions options, String... zones) {
        this.options = options;
        nodes = IntStream.rangeClosed(1, zones.length)
                .mapToObj(id -> new TestNode(this, id))
                .toList();
        membership = Membership.createInitial(
                nodes.stream()
                        .limit(3)
                        .map(node -> new Member(node.id, zones[node.id - 1]))
                        .toList(),
                1);
        nodes.forEach(TestNode::startAsFounder);
    }

    public static TestGroup startGroup() {
        return startGroup(RaftOptions.DEFAULTS);
    }

    /** Returns a group in which every replica has applied the value 1. */
    static TestGroup startGroup(RaftOptions options) {
        TestGroup group = new TestGroup(options, "a", "b", "c");
        group.commitValue(1);
        group.runForMillis(50);
        return group;
    }

    public TestNode getNode(int nodeId) {
        return nodes.get(nodeId - 1);
    }

    public RaftReplica getReplica(int nodeId) {
        return getNode(nodeId).replica;
    }

    public void isolateNode(int nodeId) {
        isLinkCut = (from, to) -> from == nodeId || to == nodeId;
    }

    public void healLinks() {
        isLinkCut = (_, _) -> false;
    }

    public Optional<TestNode> findOwner() {
        return nodes.stream()
                .filter(node ->
                        node.isRunning && node.replica.canPropose() && node.replica.getEpoch() == highestOwnedEpoch)
                .findFirst();
    }

    public TestNode waitForOwner() {
        waitUntil(() -> findOwner().isPresent());
        return findOwner().orElseThrow();
    }

    public void proposeValue(int value) {
        waitForOwner().replica.propose(new byte[] {0, (byte) value});
    }

    public void commitValue(int value) {
        TestNode owner = waitForOwner();
        proposeValue(value);
        waitUntil(() -> owner.appliedValues.contains(value));
    }

    /** Returns the simulated milliseconds until {@code condition} held. */
    public int waitUntil(BooleanSupplier condition) {
        int stepCount = 0;
        for (; !condition.getAsBoolean(); stepCount++) {
            assertThat(stepCount).as("steps until the condition holds").isLessThan(TIMEOUT_STEP_COUNT);
            runForMillis(1);
        }
        return stepCount;
    }

    public void runForMillis(int millis) {
        for (int step = 0; step < millis; step++) {
            nowNanos += 1_000_000;
            List<Envelope> arrived = messages.stream()
                    .filter(envelope -> envelope.arrivalNanos() <= nowNanos)
                    .toList();
            messages.removeIf(envelope -> envelope.arrivalNanos() <= nowNanos);
            for (Envelope envelope : arrived) {
                TestNode target = getNode(envelope.toNodeId());
                if (target.isRunning && !target.isPaused) {
                    target.replica.receiveMessage(envelope.fromNodeId(), new ByteReader(envelope.body()), nowNanos);
                }
            }
            nodes.stream().filter(node -> node.isRunning && !node.isPaused).forEach(TestNode::runStep);
        }
    }

    void send(int fromNodeId, int toNodeId, byte[] body) {
        if (isMessageLost.test(toNodeId, Message.read(new ByteReader(body)))) {
            return;
        }
        (isLinkCut.test(fromNodeId, toNodeId) ? lostMessages : messages)
                .add(new Envelope(fromNodeId, toNodeId, body, nowNanos + messageDelayMillis * 1_000_000L));
    }

    /** Delivers in the next step what cut links have kept from {@code toNodeId}. */
    void deliverLostMessages(int toNodeId) {
        lostMessages.stream()
                .filter(envelope -> envelope.toNodeId() == toNodeId)
                .forEach(messages::add);
    }
}
