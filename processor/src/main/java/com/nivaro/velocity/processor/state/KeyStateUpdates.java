package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.KeyStateRecord;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Brings key state to apply without a disk read and without a latch, so that decisions on one key share commits.
 *
 * <p>The owner logs a <em>snapshot</em> with each decision: its applied offset, and the key's state at that offset.
 * Commands that were in flight then may update the state before the decision is applied. This table holds those updates,
 * and takes precedence. Snapshot offsets never decrease along the log, so each snapshot evicts the updates that it
 * covers. The table is thus a function of the log alone, whenever a replica takes its checkpoints, and no larger than
 * the number of commands in flight.
 */
public final class KeyStateUpdates {
    private record Update(long offset, byte[] value) {}

    /** By rising offset. A {@link ByteBuffer} is comparable, so keys chosen to collide cost O(log n). */
    private final Map<ByteBuffer, Update> updatesByKey = new LinkedHashMap<>();

    /**
     * Writes {@code bool} whether the stream has state, and if so the {@code var} offset and the sized record value.
     *
     * @param stored the values of a {@code PreparedWrite}, of which the last is the state if the stream has any
     */
    public static void writeSnapshot(
            StreamDefinition stream, ApplyProgress progress, byte[] @Nullable [] stored, ByteWriter entry) {
        entry.writeBoolean(stream.hasState());
        if (stream.hasState()) {
            byte[] value = stored[stored.length - 1];
            entry.writeVarLong(progress.getOffset()).writeSizedBytes(value == null ? KeyStateRecord.EMPTY : value);
        }
    }

    /** Consumes the snapshot of {@code command}, and returns the current value of the record {@code key}. */
    public byte[] resolveSnapshot(byte[] key, ByteReader command) {
        if (!command.readBoolean()) {
            return KeyStateRecord.EMPTY;
        }
        long snapshotOffset = command.readVarLong();
        byte[] snapshotValue = command.readSizedBytes();
        Iterator<Update> oldestFirst = updatesByKey.values().iterator();
        while (oldestFirst.hasNext() && oldestFirst.next().offset() <= snapshotOffset) {
            oldestFirst.remove();
        }
        Update update = updatesByKey.get(ByteBuffer.wrap(key));
        return update == null ? snapshotValue : update.value();
    }

    public void addUpdate(byte[] key, long offset, byte[] value) {
        ByteBuffer wrappedKey = ByteBuffer.wrap(key);
        updatesByKey.remove(wrappedKey);
        updatesByKey.put(wrappedKey, new Update(offset, value));
    }

    @SuppressWarnings("ByteBufferBackingArray")
    void writeCheckpoint(ByteWriter metadata) {
        metadata.writeVarLong(updatesByKey.size());
        updatesByKey.forEach((key, update) -> metadata.writeSizedBytes(key.array())
                .writeVarLong(update.offset())
                .writeSizedBytes(update.value()));
    }

    void restoreCheckpoint(ByteReader metadata) {
        for (int remainingCount = metadata.readCount(); remainingCount > 0; remainingCount--) {
            addUpdate(metadata.readSizedBytes(), metadata.readVarLong(), metadata.readSizedBytes());
        }
    }
}
