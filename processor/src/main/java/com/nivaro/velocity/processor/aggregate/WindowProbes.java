package com.nivaro.velocity.processor.aggregate;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.processor.definition.AggregateFunction;
import com.nivaro.velocity.processor.format.StateDigest;
import com.nivaro.velocity.processor.window.KeyCursor;
import com.nivaro.velocity.processor.window.WindowStore;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Brings the window tables into the {@link StateDigest}. The layout of a table differs between replicas, so the owner
 * lists keys, the next ones of a pass over its tables, and every replica hashes its values for them. A probe is a {@code
 * var} stream, a {@code var} key index and the sized key. An empty key marks the end of a pass that has skipped no table.
 */
public final class WindowProbes implements StateDigest.WindowAccess {
    // These bound the size of one digest command, and the time that applying it takes.
    private static final int MAX_COMMAND_BYTES = 32 * 1024;
    private static final int MAX_VALUE_COUNT = 8 * 1024;
    private static final int MAX_RECORD_COUNT = 16 * 1024;

    /** Replicas that were upgraded from different checkpoints of 0.1.0 can differ in a table's completion time. */
    private static final long COMPLETION_MARGIN_MILLIS = TimeUnit.HOURS.toMillis(1);

    private final PartitionWindows windows;
    private final LongSupplier logTime;
    private final LongSupplier epoch;
    private final KeyCursor cursor = new KeyCursor();
    private int probedIndex;
    private int verifiedIndex;
    private int remainingValueCount;
    private boolean hasSkippedTable;

    /** The epoch of the last applied end of a pass, or -1. Each owner has a cursor of its own. */
    private long passEndEpoch = -1;

    private boolean hasHashedAllKeys;

    public WindowProbes(PartitionWindows windows, LongSupplier logTime, LongSupplier epoch) {
        this.epoch = epoch;
        this.windows = windows;
        this.logTime = logTime;
    }

    @Override
    public void writeProbes(ByteWriter command) {
        List<KeyWindows> allWindows = windows.listCurrentWindows();
        int endSize = command.getSize() + MAX_COMMAND_BYTES;
        remainingValueCount = MAX_VALUE_COUNT;
        for (int count = 0; count < allWindows.size(); count++) {
            KeyWindows keyWindows = allWindows.get(probedIndex % allWindows.size());
            WindowStore store = keyWindows.getColumns().getStore();
            KeyCursor.KeyVisitor visitor = key -> {
                command.writeVarLong(keyWindows.getDefinition().streamId())
                        .writeVarLong(keyWindows.getDefinition().index())
                        .writeVarLong(key.getSize())
                        .writeBytes(key.getArray(), 0, key.getSize());
                remainingValueCount -= keyWindows.getColumns().getColumns().size();
                return remainingValueCount > 0 && command.getSize() < endSize;
            };
            if (!isComparable(store)) {
                hasSkippedTable = true;
                cursor.resetPosition();
            } else if (!store.visitKeys(cursor, MAX_RECORD_COUNT, visitor)) {
                return;
            }
            probedIndex = (probedIndex + 1) % allWindows.size();
            if (probedIndex == 0) {
                if (!hasSkippedTable) {
                    command.writeVarLong(0).writeVarLong(0).writeVarLong(0);
                }
                hasSkippedTable = false;
            }
        }
    }

    @Override
    public long hashProbes(ByteReader probes) {
        HashStream64 hash = Hashing.polymurHash2_0(0, 0).hashStream();
        while (probes.hasRemaining()) {
            ColumnStore columns =
                    windows.getWindows(probes.readVarInt(), probes.readVarInt()).getColumns();
            int keyLength = probes.readVarInt();
            if (keyLength == 0) {
                hasHashedAllKeys |= passEndEpoch == epoch.getAsLong();
                passEndEpoch = epoch.getAsLong();
                continue;
            }
            columns.loadResults(probes.getArray(), probes.skipBytes(keyLength), keyLength, logTime.getAsLong());
            for (int column = 0; column < columns.getColumns().size(); column++) {
                if (hasTextResult(columns, column)) {
                    ByteWriter text = columns.getTextResult(column);
                    hash.putBytes(text.getArray(), 0, text.getSize());
                } else {
                    hash.putLong(columns.getLowResult(column)).putLong(columns.getHighResult(column));
                }
            }
        }
        return hash.getAsLong();
    }

    @Override
    public boolean hasHashedAllKeys() {
        return hasHashedAllKeys;
    }

    @Override
    public boolean verifyNextPages() {
        List<KeyWindows> allWindows = windows.listCurrentWindows();
        verifiedIndex = (verifiedIndex + 1) % allWindows.size();
        return allWindows.get(verifiedIndex).getColumns().getStore().verifyNextPages() && !cursor.hasDamagedKey();
    }

    private boolean isComparable(WindowStore store) {
        return store.listClocks().stream()
                .allMatch(clock -> clock.getCompletionTime() < logTime.getAsLong() - COMPLETION_MARGIN_MILLIS);
    }

    /** The numeric result of such a column can be an address. */
    private static boolean hasTextResult(ColumnStore columns, int index) {
        Column column = columns.getColumns().get(index);
        return column.isText()
                && (column.function() == AggregateFunction.FIRST || column.function() == AggregateFunction.LAST)
                && columns.getHighResult(index) != 0;
    }
}
