package com.nivaro.velocity.server.creation;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.server.creation.BootstrapStep.RestoreAnswer;
import org.jspecify.annotations.Nullable;

/**
 * A node's answer to a step of {@link RestoredMap}, with the state of its {@link RestoreLock} after that step.
 *
 * @param restoreToken a random number that changes when the node is restored again or its machine reboots
 */
public record RestoreReply(
        RestoreAnswer answer,
        int restoreToken,
        long promisedBallot,
        @Nullable IdProposal accepted) {
    static final RestoreReply REFUSED = new RestoreReply(RestoreAnswer.REFUSED, IdProposal.NO_TOKEN, 0, null);

    /** An empty node counts toward the majority, but only restored nodes vote. */
    public static final RestoreReply NOT_RESTORED =
            new RestoreReply(RestoreAnswer.NOT_RESTORED, IdProposal.NO_TOKEN, 0, null);

    static RestoreReply read(ByteReader reader) {
        return new RestoreReply(
                RestoreAnswer.fromCode(reader.readLong()),
                reader.readInt(),
                reader.readLong(),
                IdProposal.readOptional(reader));
    }

    void write(ByteWriter writer) {
        IdProposal.writeOptional(
                writer.writeLong(answer.code).writeInt(restoreToken).writeLong(promisedBallot), accepted);
    }
}
