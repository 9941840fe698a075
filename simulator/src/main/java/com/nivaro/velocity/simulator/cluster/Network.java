package com.nivaro.velocity.simulator.cluster;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;

import com.nivaro.velocity.engine.context.PeerMessageType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;

/** The one-way links between nodes. A healthy link is ordered and takes about a millisecond. */
public final class Network {
    private static final int REPLAY_LENGTH = 600;

    /** One direction between two nodes. */
    private static final class Link {
        boolean isCut;
        boolean isWritable = true;
        long extraDelayNanos;
        long lastArrivalNanos;
    }

    private record SentFrames(int fromNodeId, int toNodeId, int shardIndex, byte[] frames) {}

    private final SimulatedCluster cluster;
    private final SplittableRandom random;
    private final int nodeIdLimit;
    private final Link[] links;
    private final List<SentFrames> sentFrames = new ArrayList<>();
    private boolean detectsCuts;
    private double disorderProbability;

    Network(SimulatedCluster cluster, SplittableRandom random) {
        this.cluster = cluster;
        this.random = random;
        nodeIdLimit = cluster.getSettings().nodeCount() + 1;
        links = new Link[nodeIdLimit * nodeIdLimit];
        Arrays.setAll(links, _ -> new Link());
    }

    /** Loses everything from one node to another. The sender notices in half of the cases. */
    public void cutLink(int fromNodeId, int toNodeId) {
        Link link = getLink(fromNodeId, toNodeId);
        link.isCut = true;
        link.isWritable = random.nextBoolean();
    }

    /** Holds back what one node sends to another, in order. */
    public void delayLink(int fromNodeId, int toNodeId, long delayNanos) {
        getLink(fromNodeId, toNodeId).extraDelayNanos = delayNanos;
    }

    public void healLink(int fromNodeId, int toNodeId) {
        Link link = getLink(fromNodeId, toNodeId);
        link.isCut = false;
        link.isWritable = true;
        link.extraDelayNanos = 0;
        link.lastArrivalNanos = 0;
    }

    public void isolateNode(int nodeId) {
        for (int peerId : cluster.listPeerIds(nodeId)) {
            cutLink(nodeId, peerId);
            cutLink(peerId, nodeId);
        }
    }

    /** Cuts every link between the nodes that satisfy {@code isOnFirstSide} and the others. */
    public void splitNodes(IntPredicate isOnFirstSide) {
        for (int nodeId = 1; nodeId < nodeIdLimit; nodeId++) {
            for (int peerId : cluster.listPeerIds(nodeId)) {
                if (isOnFirstSide.test(nodeId) != isOnFirstSide.test(peerId)) {
                    cutLink(nodeId, peerId);
                }
            }
        }
    }

    public void healAllNodes() {
        cluster.getNodes().forEach(node -> healNode(node.getId()));
    }

    public void healNode(int nodeId) {
        for (int peerId : cluster.listPeerIds(nodeId)) {
            healLink(nodeId, peerId);
            healLink(peerId, nodeId);
        }
    }

    /** Sets the probability with which each frame is lost, and likewise duplicated, and likewise delayed. */
    public void setDisorderProbability(double probability) {
        disorderProbability = probability;
    }

    /** Delivers again, soon and in order, a stretch of what was sent to and from {@code nodeId} at any earlier time. */
    public void replayOldFrames(int nodeId) {
        int start = random.nextBoolean() ? 0 : random.nextInt(sentFrames.size() + 1);
        long delayNanos = 0;
        for (SentFrames sent : sentFrames.subList(start, Math.min(sentFrames.size(), start + REPLAY_LENGTH))) {
            if (sent.fromNodeId() == nodeId || sent.toNodeId() == nodeId) {
                delayNanos += random.nextLong(100_000);
                deliverFrames(delayNanos, sent.toNodeId(), sent.shardIndex(), sent.frames());
            }
        }
    }

    /** Lets nodes notice cuts, as real ones do after a timeout. Otherwise they never do, which is the harder case. */
    public void enableCutDetection() {
        detectsCuts = true;
    }

    /** Returns how many messages of {@code type} one node has sent to another over a link that was not cut. */
    public int countMessages(int fromNodeId, int toNodeId, PeerMessageType type) {
        List<PeerMessageType> types = new ArrayList<>();
        sentFrames.stream()
                .filter(sent -> sent.fromNodeId() == fromNodeId && sent.toNodeId() == toNodeId)
                .forEach(sent ->
                        SimulatedShard.forEachFrame(sent.frames(), frame -> types.add(PeerMessageType.read(frame))));
        return Collections.frequency(types, type);
    }

    boolean isReachable(int nodeId, int peerId) {
        return !detectsCuts || isConnected(nodeId, peerId);
    }

    /** Returns whether both directions between two nodes work. */
    boolean isConnected(int nodeId, int peerId) {
        return !getLink(nodeId, peerId).isCut && !getLink(peerId, nodeId).isCut;
    }

    boolean isWritable(int fromNodeId, int toNodeId) {
        return getLink(fromNodeId, toNodeId).isWritable
                && cluster.getNode(toNodeId).isRunning();
    }

    /** Sends whole frames to whichever process runs on {@code toNodeId} when they arrive. */
    void sendFrames(int fromNodeId, int toNodeId, int shardIndex, byte[] frames) {
        Link link = getLink(fromNodeId, toNodeId);
        if (link.isCut) {
            return;
        }
        sentFrames.add(new SentFrames(fromNodeId, toNodeId, shardIndex, frames));
        long nowNanos = cluster.getScheduler().getNowNanos();
        long latencyNanos = link.extraDelayNanos + random.nextLong(900_000, 1_200_000);
        link.lastArrivalNanos = Math.max(link.lastArrivalNanos, nowNanos + latencyNanos);
        long delayNanos = link.lastArrivalNanos - nowNanos;
        if (disorderProbability == 0) {
            deliverFrames(delayNanos, toNodeId, shardIndex, frames);
            return;
        }
        SimulatedShard.forEachFrame(frames, frame -> {
            int start = frame.getOffset() - Integer.BYTES;
            byte[] copy = Arrays.copyOfRange(frames, start, frame.getOffset() + frame.getRemaining());
            if (!isDisordered()) {
                deliverFrames(delayNanos + (isDisordered() ? pickDelayNanos() : 0), toNodeId, shardIndex, copy);
            }
            if (isDisordered()) {
                deliverFrames(delayNanos + pickDelayNanos(), toNodeId, shardIndex, copy);
            }
        });
    }

    private void deliverFrames(long delayNanos, int nodeId, int shardIndex, byte[] frames) {
        cluster.getScheduler()
                .schedule(delayNanos, () -> cluster.getNode(nodeId).receiveFrames(shardIndex, frames));
    }

    private boolean isDisordered() {
        return random.nextDouble() < disorderProbability;
    }

    /** Returns up to a second, spread over orders of magnitude, so that a frame can outlive its sender's restart. */
    private long pickDelayNanos() {
        return random.nextLong(MILLISECOND << random.nextInt(11));
    }

    private Link getLink(int fromNodeId, int toNodeId) {
        return links[fromNodeId * nodeIdLimit + toNodeId];
    }
}
