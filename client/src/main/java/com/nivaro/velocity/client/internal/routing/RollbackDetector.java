package com.nivaro.velocity.client.internal.routing;

import com.nivaro.velocity.client.internal.codec.ClusterMetadata;
import com.nivaro.velocity.client.internal.codec.WrittenOffsets;
import com.nivaro.velocity.client.internal.connection.Connection;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.PositionStatus;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.UnroutedRequest;
import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks a partition's highest acknowledged offset whenever a connection changes while fewer than two of its replicas are
 * connected, since two disks may then return from snapshots. Its writes wait for the result. Confined to the I/O thread.
 */
final class RollbackDetector {
    private static final long CHECK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long RETRY_DELAY_MILLIS = 50;
    private static final int MAJORITY = ClusterLayout.ZONE_COUNT / 2 + 1;
    private static final Logger LOGGER = LoggerFactory.getLogger(RollbackDetector.class);

    private final Dispatcher dispatcher;
    private final EventLoop eventLoop;

    // By partition. A pending offset is 0 unless it is being checked, and only the check with the latest number counts.
    private int[] readyMasks = {};
    private long[] pendingOffsets = {};
    private long[] checkNumbers = {};

    private int pendingCount;
    private int requestCount;
    private boolean closed;

    RollbackDetector(Dispatcher dispatcher, EventLoop eventLoop) {
        this.dispatcher = dispatcher;
        this.eventLoop = eventLoop;
    }

    /** Returns {@link Request#NONE} for anything but a write whose partition is known. */
    static int getWritePartition(Request<?> request) {
        return request.kind == Request.Kind.WRITE ? request.partition : request.routedPartition;
    }

    boolean blocksRequest(Request<?> request) {
        if (pendingCount == 0 || request.type == FrameType.REPORT_LOST_POSITION) {
            return false;
        }
        int partition = getWritePartition(request);
        return partition == Request.NONE
                ? request.partition == UnroutedRequest.ANY_REPLICA && request.type.isForwardable()
                : partition < pendingOffsets.length && pendingOffsets[partition] > 0;
    }

    /** Asks a node for the partition of a blocked write that it must hash, so that no other partition's check delays that. */
    void lookUpPartition(Request<?> write) {
        if (getWritePartition(write) != Request.NONE || write.hasPartitionLookup) {
            return;
        }
        write.hasPartitionLookup = true;
        Request<Integer> lookup = new Request<>(
                Request.Kind.UNROUTED,
                write.type,
                UnroutedRequest.PARTITION_LOOKUP,
                new ByteWriter().writeBytes(write.body, 0, write.bodyLength),
                write.deadlineNanos,
                (answer, partition, nodeId) -> answer.readVarInt());
        lookup.encoder = write.encoder;
        lookup.affinity = write.affinity;
        lookup.whenCompleteAsync(
                (partition, failure) -> {
                    write.hasPartitionLookup = false;
                    if (failure == null) {
                        write.routedPartition = partition;
                        dispatcher.onPartitionLookup(write, null);
                    } else if (failure instanceof VelocityException refusal) {
                        dispatcher.onPartitionLookup(write, refusal);
                    }
                },
                eventLoop);
        eventLoop.execute(() -> {
            if (!closed) {
                sendRequest(lookup);
            }
        });
    }

    /** Returns the number of its own unfinished requests, for which a closing client does not wait. */
    int getRequestCount() {
        return requestCount;
    }

    void close() {
        closed = true;
    }

    void onConnectionsChanged(ClusterMetadata cluster) {
        int partitionCount = cluster.getLayout().getPartitionCount();
        if (readyMasks.length == 0) {
            readyMasks = new int[partitionCount];
            pendingOffsets = new long[partitionCount];
            checkNumbers = new long[partitionCount];
        }
        WrittenOffsets writtenOffsets = cluster.getWrittenOffsets();
        for (int partition = 0; partition < partitionCount; partition++) {
            int previousMask = readyMasks[partition];
            readyMasks[partition] = getReadyMask(partition);
            if (readyMasks[partition] != previousMask
                    && Integer.bitCount(readyMasks[partition] & previousMask) < MAJORITY
                    && writtenOffsets.canCheckPositions()
                    && writtenOffsets.getOffset(partition) > 0) {
                if (pendingOffsets[partition] == 0) {
                    pendingCount++;
                    pendingOffsets[partition] = writtenOffsets.getOffset(partition);
                }
                scheduleCheck(partition, writtenOffsets, 0);
            }
        }
    }

    private int getReadyMask(int partition) {
        Connection[] connections = dispatcher.getPool().getRoute(partition).getConnections();
        int mask = 0;
        for (int index = 0; index < connections.length; index++) {
            mask |= connections[index].isReady() ? 1 << index : 0;
        }
        return mask;
    }

    /** Each step is a task of its own, because the dispatcher may be iterating over its requests. */
    private void scheduleCheck(int partition, WrittenOffsets writtenOffsets, long delayMillis) {
        long checkNumber = ++checkNumbers[partition];
        if (!closed) {
            eventLoop.schedule(
                    () -> startCheck(partition, checkNumber, writtenOffsets), delayMillis, TimeUnit.MILLISECONDS);
        }
    }

    private void startCheck(int partition, long checkNumber, WrittenOffsets writtenOffsets) {
        if (closed || checkNumber != checkNumbers[partition]) {
            return;
        }
        long deadlineNanos = MonotonicClock.nanoTime() + CHECK_TIMEOUT_NANOS;
        PositionCheck.checkOffset(this::sendRequest, partition, pendingOffsets[partition], true, deadlineNanos)
                .whenComplete((check, failure) -> {
                    if (checkNumber != checkNumbers[partition]) {
                        return;
                    }
                    if (failure == null) {
                        finishCheck(check, writtenOffsets);
                    } else if (isForbidden(failure)) {
                        // The credential has lost its roles, and the writes must get that error.
                        releaseWrites(partition);
                    } else {
                        scheduleCheck(partition, writtenOffsets, RETRY_DELAY_MILLIS);
                    }
                });
    }

    private void finishCheck(PositionCheck check, WrittenOffsets writtenOffsets) {
        if (check.status() == PositionStatus.LOST) {
            LOGGER.error("{}", check.createError().getMessage());
        }
        check.recordStatus(writtenOffsets);
        releaseWrites(check.partition());
    }

    private void releaseWrites(int partition) {
        pendingCount--;
        pendingOffsets[partition] = 0;
        eventLoop.execute(() -> dispatcher.dispatchWrites(partition));
    }

    private static boolean isForbidden(Throwable failure) {
        return failure.getCause() instanceof VelocityException refusal && refusal.getCode() == ErrorCode.FORBIDDEN;
    }

    private void sendRequest(Request<?> request) {
        request.isCountedInFlight = false;
        requestCount++;
        request.whenComplete((answer, failure) -> requestCount--);
        dispatcher.addRequest(request, MonotonicClock.nanoTime());
    }
}
