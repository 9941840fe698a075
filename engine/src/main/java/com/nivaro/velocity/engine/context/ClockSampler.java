package com.nivaro.velocity.engine.context;

import com.nivaro.velocity.engine.context.ClusterClock.Reading;
import com.nivaro.velocity.engine.context.ClusterClock.Sample;
import com.nivaro.velocity.engine.host.ShardHost;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads a shard's own clocks and requests those of its peers, for its {@link ClusterClock}. */
public final class ClockSampler {
    private static final long INTERVAL_MILLIS = 50;
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(INTERVAL_MILLIS);

    /** The wall clock has a resolution of 1 ms. */
    private static final long MAX_LOST_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final ClusterClock clock = new ClusterClock();
    private final SuspensionDetector suspensionDetector = new SuspensionDetector();
    private final ShardHost host;
    private final LayoutHolder layoutHolder;
    private final PeerMessenger messenger;
    private final int nodeId;
    private final long incarnation;
    private final Set<Integer> requestedNodeIds = new HashSet<>();

    /** By node id: when the latest request that it has answered was sent. */
    private final Map<Integer, Long> answeredRequestNanos = new HashMap<>();

    /** By node id: the wall clock in its latest reply. */
    private final Map<Integer, Long> repliedWallMillis = new HashMap<>();

    private long requestNumber;
    private long nextRequestNanos;
    private long requestWallMillis;
    private long wallMillis;
    private long highestNanos;

    /** The lowest difference between the wall and the monotonic clock since {@link #lostTimeNanos}. */
    private long wallOffsetNanos;

    /** The highest monotonic instant from which elapsed time may be understated. */
    private long lostTimeNanos = Instants.NEVER;

    public ClockSampler(
            int nodeId, ShardHost host, LayoutHolder layoutHolder, PeerMessenger messenger, long incarnation) {
        this.nodeId = nodeId;
        this.host = host;
        this.layoutHolder = layoutHolder;
        this.messenger = messenger;
        this.incarnation = incarnation;
        highestNanos = host.getMonotonicNanos();
        wallOffsetNanos = host.getWallMillis() * 1_000_000 - highestNanos;
        nextRequestNanos = highestNanos;
    }

    ClusterClock getClock() {
        return clock;
    }

    /** Updates cluster time, and returns the monotonic instant. */
    public long readClocks() {
        long nowNanos = host.getMonotonicNanos();
        wallMillis = host.getWallMillis();
        long offsetNanos = wallMillis * 1_000_000 - nowNanos;
        // The second reading excludes a preemption between the two clocks.
        boolean hasFallenBehind = offsetNanos - MAX_LOST_NANOS > wallOffsetNanos
                && wallMillis * 1_000_000 - host.getMonotonicNanos() - MAX_LOST_NANOS > wallOffsetNanos;
        // A wall clock that is set back can hide a loss of the monotonic clock since the previous reading.
        if (hasFallenBehind || offsetNanos + MAX_LOST_NANOS < wallOffsetNanos) {
            lostTimeNanos = highestNanos;
            wallOffsetNanos = offsetNanos;
        } else if (nowNanos < highestNanos) {
            lostTimeNanos = highestNanos;
        }
        wallOffsetNanos = Math.min(wallOffsetNanos, offsetNanos);
        highestNanos = Math.max(highestNanos, nowNanos);
        clock.update(wallMillis, nowNanos);
        if (clock.isKnown()) {
            host.onClusterTime(clock.getTimeMillis(), nowNanos);
        }
        return nowNanos;
    }

    /** Returns false if the monotonic clock has stepped back or may have lost time since {@code nanos}. */
    public boolean canMeasureSince(long nanos) {
        return nanos > lostTimeNanos && nanos > suspensionDetector.getSuspectedNanos();
    }

    /** Returns for how long a node's messages may have been under way, if its replies are overdue, and otherwise 0. */
    public long getLinkDelayNanos(int peerNodeId, long nowNanos) {
        long ageNanos = nowNanos - answeredRequestNanos.getOrDefault(peerNodeId, nowNanos);
        return ageNanos > 3 * INTERVAL_NANOS ? ageNanos - INTERVAL_NANOS : 0;
    }

    /** Returns why an owner with {@code state} refuses writes that depend on the current time, or null. */
    public @Nullable String findRefusalProblem(PartitionState state) {
        String problem = clock.findProblem(state.getLogTime());
        if (problem == null && clock.isKnown() && state.getTimeSteps().hasExpired(clock.getTimeMillis())) {
            return "events with the current time are refused as expired, because the clocks were ahead for longer than"
                    + " a retention";
        }
        return problem;
    }

    /** Returns what an operator must know about the clocks and the log time of a replica, or null. */
    public @Nullable String findProblem(PartitionState state) {
        String problem = findRefusalProblem(state);
        return problem == null && state.getRewindCompletionTime() > Math.max(state.getLogTime(), clock.getTimeMillis())
                ? "log time was set back, so aggregates are incomplete until their windows have passed the events that they lost"
                : problem;
    }

    /** Asks each node that shares one of {@code partitions} for its clock, if that is due. Returns the next deadline. */
    public long poll(int[] partitions, long nowNanos) {
        // A step of either clock discards the samples, so either makes a request due.
        if (nowNanos >= nextRequestNanos || Math.abs(wallMillis - requestWallMillis) > 2 * INTERVAL_MILLIS) {
            nextRequestNanos = Instants.getNextMultiple(nowNanos, INTERVAL_NANOS);
            requestWallMillis = wallMillis;
            requestNumber++;
            requestedNodeIds.clear();
            for (int partition : partitions) {
                for (NodeAddress node : layoutHolder.getLayout().getHolders(partition)) {
                    if (node.id() != nodeId && requestedNodeIds.add(node.id())) {
                        sendRequest(node.id(), partition, nowNanos);
                    }
                }
            }
        }
        return nextRequestNanos;
    }

    public void receiveRequest(int fromNodeId, int partition, ByteReader request) {
        long nowNanos = host.getMonotonicNanos();
        long localWallMillis = host.getWallMillis();
        ByteWriter reply = messenger
                .beginMessage(PeerMessageType.CLOCK_REPLY, fromNodeId, partition)
                .writeLong(localWallMillis)
                .writeBoolean(clock.observesJump())
                .writeBytes(request.getArray(), request.getOffset(), request.getRemaining());
        clock.measureStep(localWallMillis, nowNanos).write(reply);
        messenger.endMessage();

        request.skipBytes(Long.BYTES);
        request.readVarLong();
        long peerWallMillis = request.readLong();
        boolean hasGained = suspensionDetector.detectGain(fromNodeId, peerWallMillis, nowNanos);
        boolean hasLostTime = detectLostTime(fromNodeId, peerWallMillis, nowNanos);
        // The zone's sample may be that of another node, so a clock that is merely fast must not discard it.
        boolean isReplyOutdated = Math.abs(peerWallMillis - repliedWallMillis.getOrDefault(fromNodeId, 0L))
                > ClusterClock.MAX_SAMPLE_AGE_MILLIS;
        // Stopped local clocks make no request due, so the peer's requests do.
        if ((isReplyOutdated
                        && clock.discardOutdatedSample(
                                layoutHolder.getLayout().getZoneIndex(fromNodeId), peerWallMillis))
                || hasGained
                || hasLostTime) {
            nextRequestNanos = Math.min(nextRequestNanos, nowNanos);
        }
    }

    public void receiveReply(int fromNodeId, ByteReader reply) {
        long peerWallMillis = reply.readLong();
        boolean observesJump = reply.readBoolean();
        ClusterLayout layout = layoutHolder.getLayout();
        int zoneIndex = layout.getZoneIndex(fromNodeId);
        if (reply.readLong() != incarnation
                || layout.findNode(nodeId) == null
                || layout.getZoneIndex(nodeId) == zoneIndex) {
            return;
        }
        long number = reply.readVarLong();
        Reading request = new Reading(reply.readLong(), reply.readLong());
        Reading arrival = new Reading(host.getWallMillis(), host.getMonotonicNanos());
        answeredRequestNanos.merge(fromNodeId, request.nanos(), Math::max);
        repliedWallMillis.put(fromNodeId, peerWallMillis);
        WallClockStep.Report step = WallClockStep.Report.read(reply);
        clock.addSample(zoneIndex, new Sample(number, request, arrival, peerWallMillis, observesJump, step));
        suspensionDetector.addUpperBound(fromNodeId, peerWallMillis, request.nanos());
        suspensionDetector.detectGain(fromNodeId, peerWallMillis, arrival.nanos());
        detectLostTime(fromNodeId, peerWallMillis, arrival.nanos());
        suspensionDetector.reviewSuspicion(fromNodeId, request.nanos());
    }

    private boolean detectLostTime(int fromNodeId, long peerWallMillis, long nowNanos) {
        boolean hasLostTime = suspensionDetector.detectLoss(fromNodeId, peerWallMillis, nowNanos);
        if (hasLostTime) {
            lostTimeNanos = Math.max(highestNanos, nowNanos);
        }
        return hasLostTime;
    }

    private void sendRequest(int toNodeId, int partition, long nowNanos) {
        messenger
                .beginMessage(PeerMessageType.CLOCK_REQUEST, toNodeId, partition)
                .writeLong(incarnation)
                .writeVarLong(requestNumber)
                .writeLong(wallMillis)
                .writeLong(nowNanos);
        messenger.endMessage();
    }
}
