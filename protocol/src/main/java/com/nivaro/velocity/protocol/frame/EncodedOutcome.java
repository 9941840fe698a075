package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.UUID;

/**
 * An outcome as it is in answers and in the feed. Its {@code fields} stay encoded, and share the array of the answer.
 *
 * @param request the decision's body, with the parameters that were used
 * @param reason empty if the decision was approved
 * @param eventValues the event's mutable {@code fields} after the decision
 * @param state the key's state after the decision, as {@code fields}
 */
public record EncodedOutcome(
        Position position,
        long time,
        DecisionRequestBody request,
        boolean isApproved,
        String reason,
        UUID decisionId,
        ByteReader eventValues,
        ByteReader state) {
    public static EncodedOutcome read(ByteReader answer, int partition) {
        return new EncodedOutcome(
                Position.read(answer, partition),
                answer.readVarLong(),
                new DecisionRequestBody(answer.readBytes(answer.readInt())),
                answer.readBoolean(),
                answer.readString(),
                new UUID(Long.reverseBytes(answer.readLong()), Long.reverseBytes(answer.readLong())),
                answer.readFrame(new ByteReader()),
                answer.readFrame(new ByteReader()));
    }

    /**
     * Starts an outcome, and returns the offset for {@link #writeVerdict}. The caller first writes the decision's body, and
     * last calls {@link #writeFields} for the event's values and for the state.
     */
    public static int beginOutcome(ByteWriter answer, long epoch, long offset, long time) {
        return answer.writeVarLong(epoch)
                .writeVarLong(offset)
                .writeVarLong(time)
                .beginLengthPrefix();
    }

    /** Ends the decision's body. The reason is in UTF-8, and {@code decisionId} has 16 bytes in big-endian order. */
    public static void writeVerdict(
            ByteWriter answer,
            int prefixOffset,
            byte[] reasonArray,
            int reasonOffset,
            int reasonLength,
            byte[] decisionId) {
        answer.endLengthPrefix(prefixOffset);
        answer.writeBoolean(reasonLength == 0)
                .writeVarLong(reasonLength)
                .writeBytes(reasonArray, reasonOffset, reasonLength)
                .writeBytes(decisionId);
    }

    public static void writeFields(ByteWriter answer, byte[] array, int offset, int length) {
        answer.writeInt(length).writeBytes(array, offset, length);
    }
}
