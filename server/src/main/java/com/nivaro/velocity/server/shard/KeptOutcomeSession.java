package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.BindingAnswer;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Responses;
import java.util.Set;

/**
 * The session of one {@code BIND} that restores the lost binding of the outcome at {@code keptPosition}. That outcome
 * replays even if the partition binds no key for its decision or its spelling, or has bound it to another target.
 */
record KeptOutcomeSession(ClientConnection connection, Position keptPosition) implements ClientSession {
    /** A success is replaced too, because it would report the idempotency key as new. */
    private static final Set<Integer> REPLACED_STATUSES = Set.of(
            Responses.STATUS_OK,
            ErrorCode.IDENTITY_CONFLICT.getWireCode(),
            ErrorCode.UNKNOWN_DECISION.getWireCode(),
            ErrorCode.AGGREGATE_INCOMPLETE.getWireCode(),
            ErrorCode.ARCHIVE_UNAVAILABLE.getWireCode(),
            ErrorCode.INVALID_INPUT.getWireCode(),
            ErrorCode.RESTORE_NOT_ACCEPTED.getWireCode());

    @Override
    public ByteWriter beginResponse() {
        ByteWriter response = new ByteWriter();
        // The caller runs on the event loop, so it completes the response before the task starts.
        connection.channel.eventLoop().execute(() -> sendResponse(response));
        return response;
    }

    @Override
    public boolean isClosed() {
        return connection.isClosed();
    }

    private void sendResponse(ByteWriter response) {
        byte[] bytes = response.toByteArray();
        ByteReader frame = new ByteReader(bytes).readFrame(new ByteReader());
        FrameType.read(frame);
        long requestId = frame.readVarLong();
        if (REPLACED_STATUSES.contains(frame.readByte())) {
            Responses.writeAnswer(
                    connection.beginResponse(),
                    requestId,
                    answer -> BindingAnswer.write(answer, keptPosition.epoch(), keptPosition.offset(), false));
        } else {
            connection.beginResponse().writeBytes(bytes);
        }
    }
}
