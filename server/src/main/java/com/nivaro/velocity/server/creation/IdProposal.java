package com.nivaro.velocity.server.creation;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A proposed id of a restored cluster.
 *
 * @param ballot a round in the high 32 bits, and the proposer's node id in the low ones
 * @param restoreTokens by index in the configured nodes: the token of each node that may be verified by {@code clusterId},
 *     and {@link #NO_TOKEN} for the others
 */
record IdProposal(long ballot, UUID clusterId, List<Integer> restoreTokens) {
    static final int NO_TOKEN = 0;

    static long computeNextBallot(long highestBallot, int proposerId) {
        return ((highestBallot >> Integer.SIZE) + 1) << Integer.SIZE | proposerId;
    }

    int getProposerId() {
        return (int) ballot;
    }

    static @Nullable IdProposal readOptional(ByteReader reader) {
        return reader.readBoolean()
                ? new IdProposal(
                        reader.readLong(),
                        new UUID(reader.readLong(), reader.readLong()),
                        reader.readList(ByteReader::readInt))
                : null;
    }

    static void writeOptional(ByteWriter writer, @Nullable IdProposal proposal) {
        writer.writeBoolean(proposal != null);
        if (proposal != null) {
            writer.writeLong(proposal.ballot)
                    .writeLong(proposal.clusterId.getMostSignificantBits())
                    .writeLong(proposal.clusterId.getLeastSignificantBits())
                    .writeList(proposal.restoreTokens, (token, output) -> output.writeInt(token));
        }
    }
}
