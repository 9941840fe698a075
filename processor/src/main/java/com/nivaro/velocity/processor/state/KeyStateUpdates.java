package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.KeyStateRecord;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Brings key state and events to apply without a disk read, and lets decisions on one key or event share commits.
 *
 * <p>The owner logs a <em>snapshot</em> with each decision: its applied offset, and the key's state and the event at that offset.
 * Commands that were in flight then may update them before the decision is applied. This table holds those updates,
 * and takes precedence. Snapshot offsets never decrease along the log, so each snapshot evicts the updates that it
 * covers. The table is thus a function of the log alone, whenever a replica takes its checkpoints, and no larger than
 * the number of commands in flight. Digest commands evict too, so the last updated event does not outlive its retention.
 */
public final class KeyStateUpdates {
    private static final int NO_SNAPSHOT = 0;
    private static final int OFFSET_AND_STATE = 1;
    private static final int OFFSET_ONLY = 2;

    private record Update(long offset, byte[] value) {}

    /** By rising offset. A {@link ByteBuffer} is comparable, so keys chosen to collide cost O(log n). */
    private final Map<ByteBuffer, Update> updatesByKey = new LinkedHashMap<>();

    /**
     * Writes the {@code u8} kind of the snapshot, then its {@code var} offset and the sized state, if it has them.
     *
     * @param state that of the primary key, or null if the stream has no such state
     * @param hasOtherRecords whether the command carries an event or the state of a local key, as of the same offset
     */
    public static void writeSnapshot(
            byte @Nullable [] state, boolean hasOtherRecords, ApplyProgress progress, ByteWriter entry) {
        if (state != null) {
            entry.writeByte(OFFSET_AND_STATE).writeVarLong(progress.getOffset());
            entry.writeSizedBytes(state);
        } else if (hasOtherRecords) {
            entry.writeByte(OFFSET_ONLY).writeVarLong(progress.getOffset());
        } else {
            entry.writeByte(NO_SNAPSHOT);
        }
    }

    public static void skipSnapshot(ByteReader command) {
        int kind = command.readByte();
        if (kind != NO_SNAPSHOT) {
            command.readVarLong();
            command.skipBytes(kind == OFFSET_ONLY ? 0 : command.readVarInt());
        }
    }

    /** Consumes the snapshot of {@code command}, and returns the current value of the state of the key of {@code body}. */
    public byte[] resolveSnapshot(DecisionBody body, ByteReader command) {
        int kind = command.readByte();
        if (kind == NO_SNAPSHOT) {
            return KeyStateRecord.EMPTY;
        }
        long snapshotOffset = command.readVarLong();
        byte[] state = kind == OFFSET_ONLY ? KeyStateRecord.EMPTY : command.readSizedBytes();
        if (updatesByKey.isEmpty()) {
            return state;
        }
        evictUpdates(snapshotOffset);
        return kind == OFFSET_ONLY ? state : resolveValue(body.createStateKey(), state);
    }

    /**
     * Evicts the updates up to {@code ownerOffset}, which the owner had applied when it proposed the current command.
     * Every later snapshot covers them, so this changes no result.
     */
    public void evictUpdates(long ownerOffset) {
        Iterator<Update> oldestFirst = updatesByKey.values().iterator();
        while (oldestFirst.hasNext() && oldestFirst.next().offset() <= ownerOffset) {
            oldestFirst.remove();
        }
    }

    /** No later command uses the updates of an erased key. */
    @SuppressWarnings("ByteBufferBackingArray")
    public void removeErasedUpdates(Tombstones tombstones) {
        updatesByKey.keySet().removeIf(key -> tombstones.containsKeyOf(key.array()));
    }

    /** Returns whether every record has the value of the snapshot that was resolved last. */
    public boolean isEmpty() {
        return updatesByKey.isEmpty();
    }

    /** Returns the current value of a record that had {@code snapshotValue} in the snapshot that was resolved last. */
    public byte[] resolveValue(byte[] key, byte[] snapshotValue) {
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
