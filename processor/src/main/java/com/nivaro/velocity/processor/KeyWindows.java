package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.schema.FieldDefinition;
import com.nivaro.velocity.processor.schema.KeyDefinition;
import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.MalformedDataException;
import com.nivaro.velocity.protocol.PackedText;
import java.util.Map;

/**
 * The aggregates of one key name, and the format of its window inputs.
 *
 * <p>A window input has the same bytes in the outbox, in a delta batch and in a checkpoint: {@code var} length, {@code
 * var} stream, {@code var} (key index × 4 + kind), a {@code text} for each field of the key, and the content of its kind.
 */
final class KeyWindows implements AutoCloseable {
    static final int INPUT_KIND_BITS = 2;

    /** {@code var} time and the {@link Operands} of a new event. */
    static final int KIND_EVENT = 0;

    /** {@code var} time and the {@link Operands} of an event before and after an update. */
    static final int KIND_CORRECTION = 1;

    /** Only in a checkpoint: {@code var} table index and entries; see {@link WindowSnapshots}. */
    static final int KIND_SNAPSHOT = 2;

    /** The highest time that a window store accepts. */
    private static final long MAX_TIME = (1L << 47) - 1;

    private final KeyDefinition key;
    private final int[] keyFieldIds;
    private final ColumnStore columns;
    private final AggregateResults results;
    private final boolean readsMutableField;
    private final Operands operands;
    private final Operands previousOperands;

    KeyWindows(KeyDefinition key, long hashSeed) {
        this.key = key;
        keyFieldIds = key.fields().stream().mapToInt(FieldDefinition::id).toArray();
        columns = new ColumnStore(
                key.aggregates().stream()
                        .flatMap(aggregate -> Column.listColumns(aggregate).stream())
                        .toList(),
                hashSeed);
        results = new AggregateResults(key.aggregates(), columns);
        readsMutableField = columns.getColumns().stream().anyMatch(Column::readsMutableField);
        operands = new Operands(columns.getColumns());
        previousOperands = new Operands(columns.getColumns());
    }

    static long requireValidTime(long time) {
        if (time < 0 || time > MAX_TIME) {
            throw new MalformedDataException("time=%d is outside 0 to %d".formatted(time, MAX_TIME));
        }
        return time;
    }

    KeyDefinition getDefinition() {
        return key;
    }

    ColumnStore getColumns() {
        return columns;
    }

    /** Advances past a key that has been validated before. */
    void skipKey(ByteReader reader) {
        for (int index = 0; index < keyFieldIds.length; index++) {
            PackedText.skip(reader);
        }
    }

    /** Writes the event's value of this key, or returns false if a field of the key is absent. */
    boolean tryWriteKey(AggregatedEvent event, ByteWriter writer) {
        for (int fieldId : keyFieldIds) {
            if (!event.isPresent(fieldId)) {
                return false;
            }
            event.writeText(fieldId, writer);
        }
        return true;
    }

    /** Loads the operands of a new event, and returns whether it counts in any aggregate. */
    boolean loadEvent(AggregatedEvent event) {
        operands.loadEvent(event);
        return operands.isInAnyColumn();
    }

    /** Loads the operands of an updated event, and returns whether the update changes any aggregate. */
    boolean loadCorrection(AggregatedEvent before, AggregatedEvent after) {
        if (!readsMutableField) {
            return false;
        }
        previousOperands.loadEvent(before);
        operands.loadEvent(after);
        return columns.needsCorrection(previousOperands, operands);
    }

    /** Starts an input, and returns the offset to pass to {@link SizePrefix#endContent}. Its key follows. */
    int beginInput(int kind, ByteWriter writer) {
        int prefixOffset = SizePrefix.beginContent(writer);
        writer.writeVarLong(key.streamId()).writeVarLong((long) key.index() << INPUT_KIND_BITS | kind);
        return prefixOffset;
    }

    /** Writes an event or a correction with the loaded operands. */
    void writeInput(int kind, byte[] array, int keyOffset, int keyLength, long time, ByteWriter writer) {
        int prefixOffset = beginInput(kind, writer);
        writer.writeBytes(array, keyOffset, keyLength).writeVarLong(time);
        if (kind == KIND_CORRECTION) {
            previousOperands.write(writer);
        }
        operands.write(writer);
        SizePrefix.endContent(writer, prefixOffset);
    }

    /** Adds the loaded event to a key and, if {@code loadsTotals}, loads its totals at {@code logTime}. */
    void addLoadedEvent(WindowOperation operation, byte[] array, long time, long logTime, boolean loadsTotals) {
        columns.addEvent(operation, array, time, operands, logTime, loadsTotals);
    }

    /** Applies the part of an input that follows its key, and returns the input's expiry time. */
    long applyInput(WindowOperation operation, ByteReader content, long logTime) {
        if (operation.inputKind == KIND_SNAPSHOT) {
            columns.restoreEntries(operation, content, logTime);
            return logTime;
        }
        long time = readContent(operation.inputKind, content);
        if (operation.inputKind == KIND_EVENT) {
            addLoadedEvent(operation, content.getArray(), time, logTime, false);
        } else {
            columns.correctEvent(operation, content.getArray(), time, previousOperands, operands, logTime);
        }
        return columns.getExpiryTime(time, logTime);
    }

    /** Checks and consumes the key and the content of a delta from another node. */
    void validateDelta(int kind, ByteReader delta) {
        if (key.index() == 0 || kind == KIND_SNAPSHOT) {
            throw new MalformedDataException("invalid delta with keyIndex=%d and kind=%d".formatted(key.index(), kind));
        }
        for (int index = 0; index < keyFieldIds.length; index++) {
            int keyBytes = PackedText.validate(delta);
            if (keyBytes > Limits.MAX_KEY_BYTES) {
                throw new MalformedDataException("invalid delta with keyBytes=%d".formatted(keyBytes));
            }
        }
        readContent(kind, delta);
    }

    void loadTotals(byte[] array, int keyOffset, int keyLength, long asOf) {
        columns.loadResults(array, keyOffset, keyLength, asOf);
    }

    /** Writes the loaded totals in the {@code aggregates} encoding. */
    void writeTotals(ByteWriter answer) {
        results.writeValues(answer);
    }

    /** Returns the loaded totals by aggregate name, without those that are null or exceed 64 bits. */
    Map<String, Object> getTotalsByName() {
        return results.getValuesByName();
    }

    @Override
    public void close() {
        columns.close();
    }

    /** Loads the operands of an event or a correction, and returns its time. */
    private long readContent(int kind, ByteReader content) {
        long time = requireValidTime(content.readVarLong());
        if (kind == KIND_CORRECTION) {
            previousOperands.read(content);
        }
        operands.read(content);
        return time;
    }
}
