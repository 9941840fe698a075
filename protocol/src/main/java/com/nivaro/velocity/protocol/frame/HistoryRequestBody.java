package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * The body of a {@code READ_HISTORY} after its read bounds.
 *
 * @param afterOffset the page has the records that follow this log offset
 * @param lastOffset and none that follows this one
 * @param fromTime the lowest time of the page: an event's own, or the log time of a decision
 * @param toTime exceeds every such time
 * @param maxBytes the page ends with the record that takes it to this size, or to the node's limit
 * @param hint that of the previous page, or empty. It only saves the replica that has given it a search
 */
public record HistoryRequestBody(
        int streamId, long afterOffset, long lastOffset, long fromTime, long toTime, int maxBytes, byte[] hint) {
    /** Returns the request for a page without records. */
    public static HistoryRequestBody createEmpty(int streamId) {
        return new HistoryRequestBody(streamId, 0, 0, 0, 0, 0, new byte[0]);
    }

    public static HistoryRequestBody read(ByteReader body) {
        return new HistoryRequestBody(
                body.readVarInt(),
                body.readCounter(),
                body.readCounter(),
                body.readCounter(),
                body.readSignedVarLong(),
                body.readVarInt(),
                body.readSizedBytes());
    }

    public ByteWriter write(ByteWriter body) {
        body.writeVarLong(streamId)
                .writeVarLong(afterOffset)
                .writeVarLong(lastOffset)
                .writeVarLong(fromTime);
        return body.writeSignedVarLong(toTime).writeVarLong(maxBytes).writeSizedBytes(hint);
    }
}
