package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.processor.apply.OfflineWindows;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * A reusable cursor over the primary and local, or over the secondary {@link ReplayRow#keys} that one partition has. A key is
 * its {@code var} index in the feature set, its {@code var} partition and its sized value.
 */
final class RowKeys {
    private final KeyDefinition[] definitions;
    private final int partition;
    private final boolean selectsSecondary;
    private final ByteReader reader = new ByteReader();

    private int setIndex;
    private int offset;
    private int length;

    RowKeys(ReplayOptions options, int partition, boolean selectsSecondary) {
        definitions = options.keys().toArray(KeyDefinition[]::new);
        this.partition = partition;
        this.selectsSecondary = selectsSecondary;
    }

    static void writeKey(int setIndex, int partition, ByteWriter value, ByteWriter keys) {
        keys.writeVarLong(setIndex)
                .writeVarLong(partition)
                .writeVarLong(value.getSize())
                .writeBytes(value.getArray(), 0, value.getSize());
    }

    /** Announces the row's keys, so that the cache misses of several rows overlap. */
    void prefetchKeys(ReplayRow row, OfflineWindows windows) {
        for (reader.wrap(row.keys); moveToNext(); ) {
            KeyDefinition key = definitions[setIndex];
            windows.prefetchKey(key.streamId(), key.index(), row.keys, offset, length);
        }
    }

    /** Sets the {@link ReplayRow#secondaryValues} of the row's keys. */
    void readValues(ReplayRow row, OfflineWindows windows, ByteWriter buffer) {
        for (reader.wrap(row.keys); moveToNext(); ) {
            KeyDefinition key = definitions[setIndex];
            buffer.clear();
            windows.writeValues(key.streamId(), key.index(), row.keys, offset, length, row.logTime, buffer);
            row.secondaryValues[setIndex] = buffer.toByteArray();
        }
    }

    private boolean moveToNext() {
        while (reader.hasRemaining()) {
            setIndex = reader.readVarInt();
            boolean isInPartition = reader.readVarInt() == partition;
            length = reader.readVarInt();
            offset = reader.skipBytes(length);
            if (isInPartition && definitions[setIndex].isSecondary() == selectsSecondary) {
                return true;
            }
        }
        return false;
    }
}
