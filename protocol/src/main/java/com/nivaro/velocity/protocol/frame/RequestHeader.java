package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/** What precedes the body of every request. One instance is reused for many requests, and allocates nothing. Not thread-safe. */
public final class RequestHeader {
    private FrameType type = FrameType.PING;
    private long requestId;
    private int partition;
    private long timeoutMillis;

    /** Starts the frame of a request, and returns the offset to pass to {@link ByteWriter#endLengthPrefix}. */
    public static int beginRequest(
            ByteWriter writer, FrameType type, long requestId, int partition, long timeoutMillis) {
        int prefixOffset = type.beginFrame(writer);
        writer.writeVarLong(requestId).writeVarLong(partition).writeVarLong(timeoutMillis);
        return prefixOffset;
    }

    /** Advances {@code frame}, which has no length prefix, to the body, and returns this header. */
    public RequestHeader read(ByteReader frame) {
        return set(FrameType.read(frame), frame.readVarLong(), frame.readVarInt(), frame.readVarLong());
    }

    /** Replaces every member, and returns this header. */
    public RequestHeader set(FrameType newType, long newRequestId, int newPartition, long newTimeoutMillis) {
        type = newType;
        requestId = newRequestId;
        partition = newPartition;
        timeoutMillis = Math.max(0, Math.min(newTimeoutMillis, Limits.MAX_TIMEOUT_MILLIS));
        return this;
    }

    public FrameType getType() {
        return type;
    }

    public long getRequestId() {
        return requestId;
    }

    public int getPartition() {
        return partition;
    }

    /** Returns a timeout of at most {@link Limits#MAX_TIMEOUT_MILLIS}. */
    public long getTimeoutNanos() {
        return timeoutMillis * 1_000_000;
    }

    /** Returns whether the body is that of an {@link UnroutedRequest}. */
    public boolean isUnrouted() {
        return partition == UnroutedRequest.ANY_REPLICA
                || partition == UnroutedRequest.LOCAL_REPLICA
                || partition == UnroutedRequest.PARTITION_LOOKUP;
    }
}
