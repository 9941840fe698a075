package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.SchemaAcceptance;
import com.nivaro.velocity.protocol.SourceRegistration;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * Adds {@link SourceRegistration}s to the metadata. None is evicted, so a source without one is new unless the command is
 * refused with {@code NOT_FOUND}. See {@code journal/bugs/kafka/kafka-offsets-deleted-with-their-topic.md}.
 */
final class SourceRegistry {
    private static final int MAX_STREAM_BYTES = 128 << 10;
    private static final int MAX_TOTAL_BYTES = 512 << 10;

    private SourceRegistry() {}

    static MetadataState registerSource(MetadataState state, MetadataCommand.RegisterSource command) {
        List<SourceRegistration> stored = state.registrations();
        SourceRegistration added = command.registration();
        SourceRegistration replaced = added.findMatch(stored);
        if (replaced != null && !command.isReplacement()) {
            return state;
        }
        // The limits exclude the added registration, so that a source that was refused once is never taken for new.
        // They also refuse a replacement, which could free space.
        boolean isFull = countBytes(stored.stream()) >= MAX_TOTAL_BYTES
                || countBytes(stored.stream().filter(each -> each.streamId() == added.streamId())) >= MAX_STREAM_BYTES;
        if (isFull && !SchemaAcceptance.isAcceptance(added)) {
            throw new VelocityException(
                    ErrorCode.NOT_FOUND,
                    "the cluster's registrations have reached the limit of %s bytes for a stream or %s in total"
                            .formatted(MAX_STREAM_BYTES, MAX_TOTAL_BYTES));
        }
        if (!command.isForced()
                && (state.serviceHistory().restoreOrigin().lostSinceMillis() != 0 || state.getLossCount() > 0)) {
            throw new VelocityException(
                    ErrorCode.NOT_FOUND, "a restore or an accepted data loss has erased the cluster's registrations");
        }
        return state.withRegistrations(
                Stream.concat(stored.stream().filter(each -> !each.equals(replaced)), Stream.of(added))
                        .toList());
    }

    private static int countBytes(Stream<SourceRegistration> registrations) {
        ByteWriter writer = new ByteWriter();
        registrations.forEach(registration -> registration.write(writer));
        return writer.getSize();
    }
}
