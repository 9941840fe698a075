package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.OpaqueText;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.Arrays;

/**
 * The body of a {@code LIST_EVENTS} after its read bounds.
 *
 * @param primaryKey in the {@code text} encoding
 * @param fromTime the lowest event time of the page
 * @param toTime exceeds every event time of the page
 * @param cursor of the previous page, or empty
 */
public record ListRequestBody(int streamId, byte[] primaryKey, int limit, long fromTime, long toTime, String cursor) {
    /** Throws {@link VelocityException} for a limit or a cursor that the request cannot have. */
    public static ListRequestBody read(ByteReader body) {
        int streamId = body.readVarInt();
        int keyOffset = body.getOffset();
        PackedText.validate(body);
        var request = new ListRequestBody(
                streamId,
                Arrays.copyOfRange(body.getArray(), keyOffset, body.getOffset()),
                requireLimit(body.readVarInt()),
                body.readSignedVarLong(),
                body.readSignedVarLong(),
                body.readString());
        request.getEndOffset();
        if (request.fromTime < 0) {
            throw new MalformedDataException("fromTime=%s is negative".formatted(request.fromTime));
        }
        return request;
    }

    public static int requireLimit(long limit) {
        if (limit < 1 || limit > Limits.MAX_LISTED_EVENT_COUNT) {
            throw new VelocityException(ErrorCode.INVALID_INPUT, "limit must be 1 to " + Limits.MAX_LISTED_EVENT_COUNT);
        }
        return (int) limit;
    }

    public void write(ByteWriter body) {
        body.writeVarLong(streamId).writeBytes(primaryKey).writeVarLong(limit);
        body.writeSignedVarLong(fromTime).writeSignedVarLong(toTime).writeString(cursor);
    }

    /** Returns the log offset below which the page starts. */
    public long getEndOffset() {
        return cursor.isEmpty()
                ? Long.MAX_VALUE
                : OpaqueText.EVENT_CURSOR.decode(cursor, content -> {
                    if (content.readByte() != computeKeyTag()) {
                        throw new MalformedDataException("it belongs to another stream or key");
                    }
                    return content.readCounter();
                });
    }

    /** Returns a cursor that continues below {@code endOffset}, on any replica. */
    public String createCursor(long endOffset) {
        return OpaqueText.EVENT_CURSOR.endEncoding(OpaqueText.EVENT_CURSOR
                .beginEncoding()
                .writeByte(computeKeyTag())
                .writeVarLong(endOffset));
    }

    /** Detects most mix-ups of cursors, and is too short to identify the key. */
    private int computeKeyTag() {
        return (Hashes.computeCrc32c(primaryKey, primaryKey.length) + streamId) & 0xFF;
    }
}
