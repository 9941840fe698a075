package com.nivaro.velocity.server.network.link;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Batches one shard's frames to the nodes that share no partition with this node. Those frames are deltas and source
 * proofs, which no write waits for, and every shard has some for every node. So one shard sends the frames of all shards
 * to a given node, and it limits its rate of such writes. Measurements: {@code journal/measurements/scale-out.md}.
 */
public final class PeerBatcher {
    private static final long NANOS_PER_WRITE = TimeUnit.MICROSECONDS.toNanos(400);
    private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final int ownNodeId;
    private final int shardIndex;
    private final IntFunction<ByteWriter> linkBuffers;
    private final ShardMailbox mailbox;

    /** By sending shard: frames that each hold a node id and the frames for that node. */
    private final ByteWriter[] forwardedFrames;

    private long nextWriteNanos = Long.MIN_VALUE;
    private int writeCount;
    private boolean hasHeldFrames;

    /** {@code linkBuffers} returns the buffer of this shard's link to a node. */
    public PeerBatcher(
            int ownNodeId,
            int shardIndex,
            int shardCount,
            Executor shardExecutor,
            IntFunction<ByteWriter> linkBuffers) {
        this.ownNodeId = ownNodeId;
        this.shardIndex = shardIndex;
        this.linkBuffers = linkBuffers;
        mailbox = new ShardMailbox(shardExecutor, this::receiveForwardedFrames);
        forwardedFrames = Stream.generate(ByteWriter::new).limit(shardCount).toArray(ByteWriter[]::new);
    }

    /**
     * Takes the frames out of {@code buffer}, of the link to {@code nodeId}, if another shard sends them. Returns whether
     * the caller must leave the buffer unflushed in this iteration.
     */
    boolean holdFrames(int nodeId, ByteWriter buffer, long nowNanos) {
        if (buffer.isEmpty()) {
            return false;
        }
        // A connection ends on the shard with the sender's index, so the sum spreads the receiving work too.
        int senderIndex = Math.floorMod(ownNodeId + nodeId, forwardedFrames.length);
        if (senderIndex != shardIndex) {
            ByteWriter writer = forwardedFrames[senderIndex];
            int prefixOffset = writer.beginLengthPrefix();
            writer.writeVarLong(nodeId)
                    .writeBytes(buffer.getArray(), 0, buffer.getSize())
                    .endLengthPrefix(prefixOffset);
            buffer.clear();
            return false;
        }
        if (nowNanos < nextWriteNanos) {
            hasHeldFrames = true;
            return true;
        }
        writeCount++;
        return false;
    }

    /** Passes frames to the shards that send them, and returns when the held frames are due. */
    public long finishIteration(IntFunction<PeerBatcher> batchersByShard, long nowNanos) {
        for (int index = 0; index < forwardedFrames.length; index++) {
            if (!forwardedFrames[index].isEmpty()) {
                batchersByShard.apply(index).mailbox.sendFrames(forwardedFrames[index]);
            }
        }
        if (writeCount > 0) {
            nextWriteNanos = nowNanos + Math.min(writeCount * NANOS_PER_WRITE, MAX_INTERVAL_NANOS);
            writeCount = 0;
        }
        long deadlineNanos = hasHeldFrames ? nextWriteNanos : Long.MAX_VALUE;
        hasHeldFrames = false;
        return deadlineNanos;
    }

    private void receiveForwardedFrames(ByteReader frame) {
        linkBuffers.apply(frame.readVarInt()).writeBytes(frame.getArray(), frame.getOffset(), frame.getRemaining());
    }
}
