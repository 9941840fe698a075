package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.processor.schema.HashAggregates;
import com.nivaro.velocity.processor.window.Lateness;
import com.nivaro.velocity.processor.window.WindowKey;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * The aggregates of one key name in one version of the schema, and the format of its window inputs.
 *
 * <p>A window input has one format in the outbox, in the log and in a checkpoint: {@code var} length, {@code
 * var} stream, {@code var} (layout × 8 + kind), a {@code text} for each field of the key, and the content of its kind. A
 * layout numbers a key and its columns within the stream, so an input stays readable after the schema has changed.
 */
public final class KeyWindows implements AutoCloseable {
    static final int INPUT_KIND_BITS = 3;

    /** {@code var} time and the {@link Operands} of a new event. */
    public static final int KIND_EVENT = 0;

    /** {@code var} time and the {@link Operands} of an event before and after an update. */
    static final int KIND_CORRECTION = 1;

    /** Only in a checkpoint: {@code var} table index and entries; see {@link WindowSnapshots}. */
    static final int KIND_SNAPSHOT = 2;

    /** The sized bit set of the only columns that take a stored event, then the content of {@link #KIND_EVENT}. */
    public static final int KIND_BACKFILL = 3;

    /** The sized bit set of the columns that lack an event, then the content of {@link #KIND_CORRECTION}. */
    static final int KIND_PARTIAL_CORRECTION = 4;

    /** Only a delta, with empty key fields: {@code var} source, and a {@code signed} time for each {@link Coverage}. */
    static final int KIND_COVERAGE = 5;

    /** A {@link #KIND_EVENT} as its destination logs it: the time is {@code signed} and relative to a base time. */
    static final int KIND_RELATIVE_EVENT = 6;

    /** Only in a checkpoint, with layout 0 and no key: see {@link MergedInputs}. */
    static final int KIND_MERGED_EVENT = 7;

    private static final BitSet NO_COLUMNS = new BitSet();

    /** The highest time that a window store accepts. */
    private static final long MAX_TIME = (1L << 47) - 1;

    private final KeyDefinition key;
    private final int layoutId;
    private final int sourceCount;
    private final int[] keyFieldIds;
    private final ColumnStore columns;
    private final AggregateResults results;
    private final boolean readsMutableField;

    /** See {@link #writeHashIds}. */
    private final byte[] encodedHashIds;

    private final Operands operands;
    private final Operands previousOperands;

    /** Those of the replayed columns only, because a replay may lack the texts that the other columns read. */
    private final Operands replayedOperands;

    private final ByteWriter compositeKey = new ByteWriter();

    /** The bit set of the input that is being written or applied. */
    private BitSet markedColumns = NO_COLUMNS;

    public KeyWindows(KeyDefinition key, int layoutId, ColumnStore columns, int sourceCount) {
        this.key = key;
        this.layoutId = layoutId;
        this.columns = columns;
        this.sourceCount = sourceCount;
        keyFieldIds = key.fields().stream().mapToInt(FieldDefinition::id).toArray();
        results = new AggregateResults(key, columns);
        encodedHashIds = HashAggregates.encodeHashIds(key);
        readsMutableField = columns.getColumns().stream().anyMatch(Column::readsMutableField);
        operands = new Operands(columns.getColumns());
        previousOperands = new Operands(columns.getColumns());
        replayedOperands = new Operands(columns.listReplayedColumns());
    }

    public static long requireValidTime(long time) {
        if (time < 0 || time > MAX_TIME) {
            throw new MalformedDataException("time=%s is outside 0 to %s".formatted(time, MAX_TIME));
        }
        return time;
    }

    public static List<Column> listColumns(List<AggregateDefinition> aggregates) {
        return aggregates.stream()
                .flatMap(aggregate -> Column.listColumns(aggregate).stream())
                .toList();
    }

    int getLayoutId() {
        return layoutId;
    }

    int[] getKeyFieldIds() {
        return keyFieldIds;
    }

    Operands getOperands() {
        return operands;
    }

    public KeyDefinition getDefinition() {
        return key;
    }

    public ColumnStore getColumns() {
        return columns;
    }

    /** Returns for how long a start needs the inputs of the replayed columns beyond their windows. */
    public long getLatenessMillis() {
        return columns.getStore().keepsExpiredEntries()
                ? Lateness.computeMaxMillis(columns.getLongestReplayedMillis())
                : 0;
    }

    /** Like {@link ColumnStore#getExpiryTime}, with the lateness. */
    public long getExpiryTime(long time, long logTime) {
        return columns.getExpiryTime(time + getLatenessMillis(), logTime);
    }

    /** Like {@link ColumnStore#getReplayCutoff}, with the lateness. */
    public long getReplayCutoff(long logTime) {
        return columns.getReplayCutoff(logTime - getLatenessMillis());
    }

    /** Advances past a key that has been validated before. */
    void skipKey(ByteReader reader) {
        for (int index = 0; index < keyFieldIds.length; index++) {
            PackedText.skip(reader);
        }
    }

    /** Returns whether each field of this key is present in {@code event} and can be a key. */
    public boolean hasKey(AggregatedEvent event) {
        for (int fieldId : keyFieldIds) {
            if (!event.isPresent(fieldId) || !(key.limitsValues() || event.isValidKey(fieldId))) {
                return false;
            }
        }
        return true;
    }

    /** Loads the operands of a new event, and returns whether it counts in any aggregate. */
    public boolean loadEvent(AggregatedEvent event) {
        operands.loadEvent(event);
        return operands.isInAnyColumn();
    }

    /** Loads the operands of an updated event, and returns whether the update changes any aggregate. */
    public boolean loadCorrection(AggregatedEvent before, AggregatedEvent after) {
        if (!readsMutableField) {
            return false;
        }
        previousOperands.loadEvent(before);
        operands.loadEvent(after);
        return columns.needsCorrection(previousOperands, operands);
    }

    /** Like {@link #loadEvent}, for the added columns that {@code lacksEvent} selects. */
    public boolean loadBackfill(AggregatedEvent event, Predicate<Coverage> lacksEvent) {
        markedColumns = columns.selectColumns(lacksEvent);
        if (markedColumns.isEmpty()) {
            return false;
        }
        operands.loadEvent(event);
        int column = markedColumns.nextSetBit(0);
        while (column >= 0 && !operands.isInColumn(column)) {
            column = markedColumns.nextSetBit(column + 1);
        }
        return column >= 0;
    }

    /** Returns the kind of input for the loaded correction of a stored event, which some added columns may lack. */
    public int selectCorrectionKind(byte[] recordKey, long eventOffset) {
        markedColumns = columns.selectColumns(coverage -> !coverage.includesEvent(recordKey, eventOffset));
        return markedColumns.isEmpty() ? KIND_CORRECTION : KIND_PARTIAL_CORRECTION;
    }

    /** Writes what each added column lacks of the events of partition {@code source}, which is this one. */
    public void writeCoverageInput(int source, ByteWriter writer) {
        int prefixOffset = beginInput(KIND_COVERAGE, writer);
        writer.writeBytes(new byte[keyFieldIds.length]).writeVarLong(source);
        columns.listCoverages().forEach(coverage -> writer.writeSignedVarLong(coverage.getOwnMissingTime()));
        SizePrefix.endContent(writer, prefixOffset);
    }

    /** Starts an input, and returns the offset to pass to {@link SizePrefix#endContent}. Its key follows. */
    int beginInput(int kind, ByteWriter writer) {
        int prefixOffset = SizePrefix.beginContent(writer);
        writer.writeVarLong(key.streamId()).writeVarLong((long) layoutId << INPUT_KIND_BITS | kind);
        return prefixOffset;
    }

    /** Returns the {@link ClusterLayout#hashKey} of the key of {@code event}. */
    public long hashKey(AggregatedEvent event) {
        if (keyFieldIds.length == 1) {
            ByteReader text = event.openText(keyFieldIds[0]);
            return ClusterLayout.hashKey(text.getArray(), text.getOffset(), text.getRemaining());
        }
        compositeKey.clear();
        writeKey(event, compositeKey);
        return ClusterLayout.hashKey(compositeKey.getArray(), 0, compositeKey.getSize());
    }

    /** Writes an event or a correction with the loaded operands. */
    public void writeInput(int kind, AggregatedEvent event, ByteWriter writer) {
        int prefixOffset = beginInput(kind, writer);
        writeKey(event, writer);
        if (kind >= KIND_BACKFILL) {
            writer.writeSizedBytes(markedColumns.toByteArray());
        }
        writer.writeVarLong(event.getTime());
        if (isCorrection(kind)) {
            previousOperands.write(writer);
        }
        operands.write(writer);
        SizePrefix.endContent(writer, prefixOffset);
    }

    /** Like {@link #writeInput} for a {@link #KIND_EVENT} whose key has been encoded. */
    public void writeEventInput(WindowKey value, long time, ByteWriter writer) {
        int prefixOffset = beginInput(KIND_EVENT, writer);
        operands.write(writer.writeBytes(value.getArray(), value.getOffset(), value.getLength())
                .writeVarLong(time));
        SizePrefix.endContent(writer, prefixOffset);
    }

    /** Hashes a value of this key. The result is valid until the next call of this instance that gets the bytes of a key. */
    public WindowKey wrapKey(byte[] array, int keyOffset, int keyLength) {
        return columns.wrapKey(array, keyOffset, keyLength);
    }

    /** Adds the loaded event to a key and, if {@code loadsTotals}, loads its totals at {@code logTime}. */
    public void addLoadedEvent(WindowKey value, long time, long logTime, boolean loadsTotals) {
        columns.addEvent(value, time, operands, logTime, loadsTotals);
    }

    /** Adds a stored event that has no input. The columns that have a table were added after it. */
    public void replayEvent(WindowOperation operation, byte[] array, AggregatedEvent event, long logTime) {
        replayedOperands.loadEvent(event);
        columns.addToReplayedColumns(
                columns.wrapKey(operation, array), event.getTime(), replayedOperands, logTime, false);
    }

    /**
     * Applies the part of an input that follows its key, and returns the input's expiry time.
     *
     * @param hadActiveRulesAt see {@link EvaluationRules#wasActiveAt}
     */
    public long applyInput(
            WindowOperation operation, ByteReader content, long logTime, LongPredicate hadActiveRulesAt) {
        if (operation.inputKind != KIND_RELATIVE_EVENT) {
            return applyOtherInput(operation, content, logTime, hadActiveRulesAt);
        }
        long time = requireValidTime(operation.baseTime + content.readSignedVarLong());
        operands.read(content);
        addLoadedEvent(columns.wrapKey(operation, content.getArray()), time, logTime, false);
        return getExpiryTime(time, logTime);
    }

    private long applyOtherInput(
            WindowOperation operation, ByteReader content, long logTime, LongPredicate hadActiveRulesAt) {
        if (operation.inputKind == KIND_SNAPSHOT) {
            columns.restoreEntries(operation, content, logTime);
            return logTime;
        }
        if (operation.inputKind == KIND_COVERAGE) {
            int source = readSource(content);
            markedColumns =
                    columns.selectColumns(coverage -> coverage.recordMissingTime(source, content.readSignedVarLong()));
            return logTime;
        }
        long time = readContent(operation.inputKind, content);
        WindowKey value = columns.wrapKey(operation, content.getArray());
        if (operation.inputKind == KIND_EVENT) {
            addLoadedEvent(value, time, logTime, false);
        } else if (operation.inputKind == KIND_BACKFILL) {
            columns.backfillEvent(value, time, operands, markedColumns, logTime, hadActiveRulesAt);
        } else {
            BitSet skipped = operation.inputKind == KIND_CORRECTION ? NO_COLUMNS : markedColumns;
            columns.correctEvent(value, time, previousOperands, operands, skipped, logTime);
        }
        return getExpiryTime(time, logTime);
    }

    /** Returns the columns that the input just applied has advanced, if it is a backfill or a coverage report. */
    List<Coverage> listAdvancedCoverages() {
        return markedColumns.stream()
                .mapToObj(columns::findCoverage)
                .filter(Objects::nonNull)
                .toList();
    }

    /**
     * Checks and consumes the key and the content of a delta from another node, and writes the input to log for it.
     *
     * @return the time of its event, or else {@code baseTime}
     */
    long transcodeDelta(int kind, ByteReader delta, long baseTime, ByteWriter writer) {
        if (!key.isSecondary() || kind == KIND_SNAPSHOT || kind == KIND_RELATIVE_EVENT) {
            throw new MalformedDataException("invalid delta with keyIndex=%s and kind=%s".formatted(key.index(), kind));
        }
        int start = delta.getOffset();
        for (int index = 0; index < keyFieldIds.length; index++) {
            int keyBytes = PackedText.validate(delta);
            if (keyBytes > Limits.MAX_KEY_BYTES) {
                throw new MalformedDataException("invalid delta with keyBytes=%s".formatted(keyBytes));
            }
        }
        int keyEnd = delta.getOffset();
        long time = baseTime;
        if (kind == KIND_COVERAGE) {
            readSource(delta);
            columns.listCoverages().forEach(_ -> delta.readSignedVarLong());
        } else {
            time = readContent(kind, delta);
        }
        int prefixOffset = beginInput(kind == KIND_EVENT ? KIND_RELATIVE_EVENT : kind, writer);
        if (kind == KIND_EVENT) {
            operands.write(
                    writer.writeBytes(delta.getArray(), start, keyEnd - start).writeSignedVarLong(time - baseTime));
        } else {
            writer.writeBytes(delta.getArray(), start, delta.getOffset() - start);
        }
        SizePrefix.endContent(writer, prefixOffset);
        return kind == KIND_EVENT ? time : baseTime;
    }

    public List<SchemaProgress.IncompleteAggregate> listIncompleteAggregates(long asOf) {
        return results.listIncompleteAggregates(asOf);
    }

    public void loadTotals(byte[] array, int keyOffset, int keyLength, long asOf) {
        loadTotals(wrapKey(array, keyOffset, keyLength), asOf);
    }

    public void loadTotals(WindowKey value, long asOf) {
        columns.loadResults(value, asOf);
    }

    /** Writes the loaded totals in the {@code aggregates} encoding. */
    public void writeTotals(ByteWriter answer) {
        results.writeValues(answer);
    }

    /** Writes what follows the totals in a {@code FeatureAnswer}, which the caller may read under another version of the schema. */
    public void writeHashIds(ByteWriter answer) {
        if (encodedHashIds.length > 0) {
            answer.writeBytes(encodedHashIds);
        }
    }

    /** Returns the view of the loaded totals. */
    public AggregateResults getResults() {
        return results;
    }

    @Override
    public void close() {
        columns.close();
    }

    /** Loads the operands of an event or a correction, and returns its time. */
    private long readContent(int kind, ByteReader content) {
        if (kind >= KIND_BACKFILL) {
            markedColumns = BitSet.valueOf(content.readSizedBytes());
            if (markedColumns.length() > columns.getColumns().size()) {
                throw new MalformedDataException("window input marks unknown columns " + markedColumns);
            }
        }
        long time = requireValidTime(content.readVarLong());
        if (isCorrection(kind)) {
            previousOperands.read(content);
        }
        operands.read(content);
        return time;
    }

    public void writeKey(AggregatedEvent event, ByteWriter writer) {
        for (int fieldId : keyFieldIds) {
            event.writeText(fieldId, writer);
        }
    }

    private int readSource(ByteReader content) {
        int source = content.readVarInt();
        if (source >= sourceCount) {
            throw new MalformedDataException("coverage input has source=%s of %s".formatted(source, sourceCount));
        }
        return source;
    }

    private static boolean isCorrection(int kind) {
        return kind == KIND_CORRECTION || kind == KIND_PARTIAL_CORRECTION;
    }
}
