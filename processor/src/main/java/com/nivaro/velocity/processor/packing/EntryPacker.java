package com.nivaro.velocity.processor.packing;

import com.nivaro.velocity.processor.aggregate.WindowInputLog;
import com.nivaro.velocity.processor.delta.DeltaRun;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.state.KeyStateUpdates;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.Arrays;

/**
 * Writes a log entry in the encoding of {@link EntryUnpacker}. The first append and the first delta of the entry each
 * give a {@link RowTemplate}, and rows that do not match theirs stay as they are ({@code
 * journal/design/packed-entries.md}). Not thread-safe.
 */
public final class EntryPacker {
    private static final int APPENDS = 0;
    private static final int DELTAS = 1;

    /** A shorter entry has too few rows to pay for its templates. */
    private static final int MIN_ENTRY_BYTES = 384;

    private static final int MAX_ROW_COUNT = 0xFF >>> EntryUnpacker.ROW_COUNT_SHIFT;

    /** A failed derivation throws, which takes longer than packing a whole entry, and usually fails for the next one too. */
    private static final int ENTRIES_PER_FAILED_DERIVATION = 256;

    private final RowTemplate[] templates = {new RowTemplate(), new RowTemplate()};
    private final boolean[] isTemplateWritten = new boolean[templates.length];

    /** By template: the {@link #entryCount} from which {@link #tryDeriveTemplate} tries again. */
    private final long[] nextDerivationCounts = new long[templates.length];

    private final ByteReader commands = new ByteReader();
    private final ByteReader runs = new ByteReader();
    private final ByteReader row = new ByteReader();
    private final DeltaRun run = new DeltaRun();
    private final ByteWriter output = new ByteWriter();
    private final ByteWriter firstRow = new ByteWriter();
    private byte[] array = {};
    private long entryCount;

    /** The command of the rows of the template {@link #APPENDS}. */
    private CommandType appendType = CommandType.APPEND;

    /** The end of the part of {@link #array} that {@link #output} covers. */
    private int coveredEnd;

    // The last sequence of rows in the output.
    private int headerOffset;
    private int templateIndex;
    private int rowCount;

    /** Returns the bytes of {@code payload} before {@code offset}, and then its entry, which is packed if that shortens it. */
    public byte[] packEntry(ByteWriter payload, int offset) {
        if (!tryBeginOutput(payload, offset)) {
            return payload.toByteArray();
        }
        commands.wrap(array, offset, payload.getSize() - offset).readLong();
        while (commands.hasRemaining()) {
            int commandStart = commands.getOffset();
            CommandType type = CommandType.read(commands);
            int bodyStart = commands.skipBytes(commands.readVarInt());
            if (type == CommandType.APPEND || type == CommandType.GUARDED_APPEND) {
                if (!isTemplateWritten[APPENDS]) {
                    appendType = type;
                }
                if (type == appendType) {
                    addRow(APPENDS, commandStart, bodyStart, commands.getOffset());
                }
            } else if (type == CommandType.DELIVER_RUNS && bodyStart < commands.getOffset()) {
                addDeltas(runs.wrap(array, bodyStart, commands.getOffset() - bodyStart));
            }
        }
        return finishOutput(payload);
    }

    /** Like {@link #packEntry}, for a chunk of a {@link WindowInputLog}, whose inputs follow its byte at {@code offset}. */
    byte[] packInputs(ByteWriter payload, int offset) {
        if (!tryBeginOutput(payload, offset)) {
            return payload.toByteArray();
        }
        addInputs(offset + 1, payload.getSize());
        return finishOutput(payload);
    }

    private boolean tryBeginOutput(ByteWriter payload, int offset) {
        int length = payload.getSize() - offset;
        if (length < MIN_ENTRY_BYTES || length > EntryUnpacker.MAX_ENTRY_BYTES) {
            return false;
        }
        payload.truncate(payload.reserveBytes(RowTemplate.PADDING_BYTES));
        array = payload.getArray();
        coveredEnd = offset;
        Arrays.fill(isTemplateWritten, false);
        entryCount++;
        output.clear();
        output.writeBytes(array, 0, offset).writeInt(length).writeInt(EntryUnpacker.MARKER);
        return true;
    }

    private byte[] finishOutput(ByteWriter payload) {
        if (coveredEnd < payload.getSize()) {
            writePlainBytes(payload.getSize()).writeByte(0);
        }
        output.writeLong(0);
        return (output.getSize() < payload.getSize() ? output : payload).toByteArray();
    }

    private void addDeltas(ByteReader body) {
        body.readVarLong();
        while (body.hasRemaining()) {
            int deltaBytes = run.read(body).getDeltaBytes();
            if (!run.hasTombstones()) {
                addInputs(body.getOffset() - deltaBytes, body.getOffset());
            }
        }
    }

    private void addInputs(int firstStart, int end) {
        for (int start = firstStart; start < end; ) {
            int length = row.wrap(array, start, end - start).readVarInt();
            int bodyStart = row.skipBytes(length);
            if (length == WindowInputLog.BASE_TIME_MARK) {
                row.readVarLong();
                start = row.getOffset();
            } else {
                addRow(DELTAS, start, bodyStart, bodyStart + length);
                start = bodyStart + length;
            }
        }
    }

    private void addRow(int index, int rowStart, int bodyStart, int end) {
        RowTemplate template = templates[index];
        if (!isTemplateWritten[index]
                && !tryDeriveTemplate(index, rowStart, row.wrap(array, bodyStart, end - bodyStart))) {
            return;
        }
        if (rowStart == coveredEnd && index == templateIndex && rowCount < MAX_ROW_COUNT) {
            if (!template.tryPackBody(array, bodyStart, end, output)) {
                return;
            }
        } else {
            firstRow.clear();
            if (!template.tryPackBody(array, bodyStart, end, firstRow)) {
                return;
            }
            startSequence(index, rowStart);
        }
        rowCount++;
        output.getArray()[headerOffset] += (byte) (1 << EntryUnpacker.ROW_COUNT_SHIFT);
        coveredEnd = end;
    }

    private void startSequence(int index, int rowStart) {
        headerOffset = writePlainBytes(rowStart).getSize();
        output.writeByte(index << 1 | (isTemplateWritten[index] ? 0 : EntryUnpacker.HAS_TEMPLATE));
        if (!isTemplateWritten[index]) {
            templates[index].write(output);
            isTemplateWritten[index] = true;
        }
        output.writeBytes(firstRow.getArray(), 0, firstRow.getSize());
        templateIndex = index;
        rowCount = 0;
    }

    private ByteWriter writePlainBytes(int end) {
        return output.writeVarLong(end - coveredEnd).writeBytes(array, coveredEnd, end - coveredEnd);
    }

    private boolean tryDeriveTemplate(int index, int rowStart, ByteReader body) {
        if (entryCount < nextDerivationCounts[index]) {
            return false;
        }
        RowTemplate template = templates[index];
        template.reset(index == APPENDS ? array[rowStart] & 0xFF : RowTemplate.NO_TYPE);
        try {
            return index == APPENDS ? tryAddAppendSteps(template, body) : tryAddDeltaSteps(template, body);
        } catch (MalformedDataException _) {
            // A template is only a guess of the row's structure. It is wrong for a guard with the state of a local key.
            nextDerivationCounts[index] = entryCount + ENTRIES_PER_FAILED_DERIVATION;
            return false;
        }
    }

    /** The header of the record key, the id, the primary key, the time, and the fields. */
    private boolean tryAddAppendSteps(RowTemplate template, ByteReader body) {
        int start = body.getOffset();
        body.readVarInt();
        boolean isValid = tryAddText(template, start, body)
                && tryAddText(template, body.getOffset(), body)
                && tryAddNumber(template, body.getOffset(), body)
                && (appendType == CommandType.APPEND || tryAddGuard(template, body));
        while (isValid && body.hasRemaining()) {
            start = body.getOffset();
            isValid = (body.readVarInt() & 1) == 0
                    ? tryAddNumber(template, start, body)
                    : tryAddText(template, start, body);
        }
        return isValid;
    }

    /** The decision, its parameters and the snapshot, whose offset is the same in the whole entry. */
    private boolean tryAddGuard(RowTemplate template, ByteReader body) {
        int start = body.getOffset();
        body.readVarInt();
        int parametersStart = body.skipBytes(body.readVarInt());
        boolean hasParameters = parametersStart < body.getOffset();
        KeyStateUpdates.skipSnapshot(body);
        int valueStart = hasParameters
                ? parametersStart
                : Math.min(start + RowTemplate.MAX_CONSTANT_BYTES, body.getOffset() - 1);
        return template.tryAddStep(array, start, valueStart, body.getOffset() - valueStart);
    }

    /** The stream, the layout and the first text of the key. The rest is taken for numbers, as it usually is. */
    private boolean tryAddDeltaSteps(RowTemplate template, ByteReader body) {
        int start = body.getOffset();
        body.readVarInt();
        body.readVarInt();
        boolean isValid = tryAddText(template, start, body);
        while (isValid && body.hasRemaining()) {
            isValid = tryAddNumber(template, body.getOffset(), body);
        }
        return isValid;
    }

    /** The text's header is constant. An empty text is a value as a whole. */
    private boolean tryAddText(RowTemplate template, int constantStart, ByteReader body) {
        int textStart = body.getOffset();
        PackedText.skip(body);
        int contentStart = textStart + 1;
        while (array[contentStart - 1] < 0) {
            contentStart++;
        }
        int valueStart = contentStart == body.getOffset() ? textStart : contentStart;
        return template.tryAddStep(array, constantStart, valueStart, body.getOffset() - valueStart);
    }

    private boolean tryAddNumber(RowTemplate template, int constantStart, ByteReader body) {
        int valueStart = body.getOffset();
        while (body.hasRemaining() && body.readByte() >= 0x80) {}
        return template.tryAddStep(array, constantStart, valueStart, RowTemplate.VAR_LENGTH);
    }
}
