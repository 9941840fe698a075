package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.processor.window.AggregateTable;
import com.nivaro.velocity.processor.window.SnapshotCursor;
import com.nivaro.velocity.processor.window.WindowKey;
import com.nivaro.velocity.processor.window.record.RecordCursor;
import com.nivaro.velocity.processor.window.record.RecordSnapshots;
import com.nivaro.velocity.processor.window.record.RecordStore;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;

/**
 * The part of a pass of {@link WindowSnapshots} that covers one key name. The records come before the tables, because
 * entries only ever move from the former to the latter.
 */
final class KeySnapshot {
    /** A chunk of records ends with the record that takes it to this size. */
    private static final int RECORD_CHUNK_BYTES = 16 << 10;

    /** The work of such a chunk, in steps of one key. */
    private static final int STEPS_PER_RECORD_CHUNK = 16;

    /** See {@link PartitionWindows#isErased}. */
    interface ErasureTest {
        boolean isErased(KeyWindows key, byte[] array, int valueOffset);
    }

    private final KeyWindows windows;
    private final ErasureTest erasureTest;
    private final RecordStore records;
    private final boolean copiesRecords;
    private final boolean isSecondary;
    private final RecordCursor recordCursor = new RecordCursor();
    private final List<AggregateTable> tables;
    private long number = CompleteSnapshot.NO_NUMBER;
    private long startTime = -1;
    private int tableIndex;
    private SnapshotCursor tableCursor;

    /** Unless it {@code copiesRecords}, it writes their entries column by column, which every release can read. */
    KeySnapshot(KeyWindows windows, boolean copiesRecords, ErasureTest erasureTest) {
        this.erasureTest = erasureTest;
        this.windows = windows;
        this.copiesRecords = copiesRecords;
        isSecondary = windows.getDefinition().isSecondary();
        records = windows.getColumns().getRecords();
        tables = windows.getColumns().getTables();
        tableCursor = new SnapshotCursor(tables.getFirst());
    }

    boolean isFinished() {
        return tableIndex == tables.size();
    }

    /** Does one step of an unfinished pass, and returns for how many further steps it counts. */
    int writeStep(long logTime, WindowInputLog inputLog, ByteWriter buffer) {
        if (startTime < 0) {
            writeStart(logTime, inputLog, buffer);
        }
        buffer.clear();
        if (recordCursor.isFinished()) {
            writeTableSlice(logTime, buffer);
        } else if (copiesRecords) {
            writeRecordChunk(logTime, inputLog, buffer);
            return STEPS_PER_RECORD_CHUNK - 1;
        } else {
            records.visitNextKeys(recordCursor, (key, _) -> writeColumns(key, logTime, buffer));
        }
        if (!buffer.isEmpty()) {
            inputLog.addInputs(buffer, isSecondary, logTime + 1);
        }
        return 0;
    }

    /** Makes this finished snapshot the one that a restart uses. */
    void completeSnapshot() {
        windows.getColumns().completeSnapshot.number = number;
        windows.getColumns().completeSnapshot.startTime = startTime;
    }

    /** An abandoned snapshot can have had the same number. A restart then merely skips fewer inputs. */
    private void writeStart(long logTime, WindowInputLog inputLog, ByteWriter chunk) {
        startTime = logTime;
        if (copiesRecords) {
            number = windows.getColumns().completeSnapshot.number + 1;
            inputLog.addChunk(
                    beginChunk(WindowInputLog.SNAPSHOT_START_CHUNK, chunk).writeVarLong(number),
                    isSecondary,
                    logTime + 1);
        }
    }

    private ByteWriter beginChunk(int type, ByteWriter chunk) {
        chunk.clear();
        return chunk.writeByte(type)
                .writeVarLong(windows.getDefinition().streamId())
                .writeVarLong(windows.getDefinition().index());
    }

    private void writeRecordChunk(long logTime, WindowInputLog inputLog, ByteWriter chunk) {
        int headerBytes = beginChunk(WindowInputLog.RECORDS_CHUNK, chunk).getSize();
        new RecordSnapshots(records).writeRecords(recordCursor, logTime, RECORD_CHUNK_BYTES, chunk);
        removeErasedRecords(chunk, headerBytes);
        if (chunk.getSize() > headerBytes) {
            inputLog.addChunk(chunk, isSecondary, logTime + 1);
            inputLog.addReplayedBytes(chunk.getSize());
        }
    }

    private void removeErasedRecords(ByteWriter chunk, int headerBytes) {
        byte[] array = chunk.getArray();
        ByteReader reader = new ByteReader(array, headerBytes, chunk.getSize() - headerBytes);
        int keptEnd = headerBytes;
        while (reader.hasRemaining()) {
            int start = reader.getOffset();
            int keyOffset = reader.skipBytes(reader.readVarInt());
            reader.skipBytes(reader.readVarInt());
            if (!erasureTest.isErased(windows, array, keyOffset)) {
                if (keptEnd != start) {
                    System.arraycopy(array, start, array, keptEnd, reader.getOffset() - start);
                }
                keptEnd += reader.getOffset() - start;
            }
        }
        chunk.truncate(keptEnd);
    }

    private void writeColumns(WindowKey key, long logTime, ByteWriter inputs) {
        for (int index = 0; index < tables.size(); index++) {
            int prefixOffset = windows.beginInput(KeyWindows.KIND_SNAPSHOT, inputs);
            int entriesOffset = inputs.writeBytes(key.getArray(), key.getOffset(), key.getLength())
                    .writeVarLong(index)
                    .getSize();
            records.writeEntries(windows.getColumns().getRecordColumn(index), key, logTime, inputs);
            if (inputs.getSize() == entriesOffset) {
                inputs.truncate(prefixOffset);
            } else {
                SizePrefix.endContent(inputs, prefixOffset);
            }
        }
    }

    private void writeTableSlice(long logTime, ByteWriter input) {
        int prefixOffset = windows.beginInput(KeyWindows.KIND_SNAPSHOT, input);
        int keyOffset = input.getSize();
        if (tableCursor.writeSlice(tableIndex, logTime, input)
                && !erasureTest.isErased(windows, input.getArray(), keyOffset)) {
            SizePrefix.endContent(input, prefixOffset);
        } else {
            input.clear();
        }
        if (tableCursor.isFinished() && ++tableIndex < tables.size()) {
            tableCursor = new SnapshotCursor(tables.get(tableIndex));
        }
    }
}
