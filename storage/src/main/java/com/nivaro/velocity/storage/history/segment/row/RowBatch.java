package com.nivaro.velocity.storage.history.segment.row;

import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.history.segment.column.ColumnType;
import com.nivaro.velocity.storage.history.segment.column.RowBuffer;
import com.nivaro.velocity.storage.history.segment.column.ValueList;
import com.nivaro.velocity.storage.history.segment.dictionary.Dictionary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that a {@link RecordParser} has added, until they are written. Not thread-safe. */
public final class RowBatch {
    private static final int MAX_FIELD_HEADER = (1 << (ColumnIds.SECTION_BITS - ColumnIds.TEXT_PART_BITS)) - 1;

    /** The columns of one {@code fields}, by field header. */
    private static final class Section {
        private @Nullable ValueList[] numbers = {};
        private @Nullable TextEncoder[] texts = {};

        void ensureCapacity(int header) {
            if (header >= numbers.length) {
                numbers = Arrays.copyOf(numbers, 2 * header + 1);
                texts = Arrays.copyOf(texts, 2 * header + 1);
            }
        }
    }

    final RowBuffer buffer = new RowBuffer();

    private final @Nullable ValueList[] scalars = new ValueList[ColumnIds.SCALAR_COUNT];
    private final Section[] sections = new Section[ColumnIds.SECTION_COUNT];
    private final List<TextEncoder> textEncoders = new ArrayList<>();

    final TextEncoder ids = addTextEncoder(ColumnIds.ID, TextEncoder.Usage.ID);
    final TextEncoder primaryKeys = addTextEncoder(ColumnIds.PRIMARY_KEY, TextEncoder.Usage.PRIMARY_KEY);
    final TextEncoder decidedEventIds = addTextEncoder(ColumnIds.DECIDED_EVENT_ID, TextEncoder.Usage.ID);
    final TextEncoder reasons = addTextEncoder(ColumnIds.REASON, TextEncoder.Usage.VALUE);

    public RowBatch() {
        Arrays.setAll(sections, _ -> new Section());
    }

    public RowBuffer getBuffer() {
        return buffer;
    }

    /** Converts the texts of all rows, and prepares the buffer for writing groups. */
    public void encodeTexts(@Nullable Dictionary dictionary) {
        byte[] data = buffer.getPaddedData();
        for (TextEncoder encoder : textEncoders) {
            encoder.encodeTexts(data, dictionary);
        }
        buffer.beginGroups();
    }

    /** Marks the last row; see {@link ColumnIds#REDACTED}. */
    public void markRedacted() {
        getScalar(ColumnIds.REDACTED).addValue(buffer.getRowCount() - 1, 0);
    }

    /** Marks the last row as the first version of an event. The methods below need that of every row of the batch. */
    public void markFirstVersion() {
        getScalar(ColumnIds.LINK).addValue(buffer.getRowCount() - 1, 0);
    }

    public long getOffset(int row) {
        return getScalar(ColumnIds.OFFSET).getValue(row);
    }

    /** Points the rows to the newest blocks of their keys, as seen from the block {@code blockNumber}. */
    public void computeLinks(int firstRow, int endRow, int blockNumber, Dictionary dictionary) {
        long[] links = getScalar(ColumnIds.LINK).getValues();
        for (int row = firstRow; row < endRow; row++) {
            int newestBlock = dictionary.getNewestBlock(primaryKeys.getHandle(row));
            links[row] = newestBlock == Dictionary.NO_BLOCK ? 0 : blockNumber - newestBlock + 1;
        }
    }

    /** Makes the block {@code blockNumber} the newest one of the rows' keys. */
    public void updateNewestBlocks(int firstRow, int endRow, int blockNumber, Dictionary dictionary) {
        for (int row = firstRow; row < endRow; row++) {
            dictionary.setNewestBlock(primaryKeys.getHandle(row), blockNumber);
        }
    }

    void addScalar(int id, long value) {
        getScalar(id).addValue(buffer.getRowCount(), value);
    }

    /** Consumes the rest of {@code reader}, which is a range of the buffer's data, as {@code fields}. */
    void addFields(int sectionId, ByteReader reader) {
        Section section = sections[sectionId >>> ColumnIds.SECTION_BITS];
        for (int previousHeader = -1; reader.hasRemaining(); ) {
            int header = reader.readVarInt();
            if (header <= previousHeader || header > MAX_FIELD_HEADER) {
                throw new MalformedDataException("field header=%s is out of order or range".formatted(header));
            }
            previousHeader = header;
            section.ensureCapacity(header);
            if ((header & 1) == 0) {
                getNumberField(section, sectionId, header).addValue(buffer.getRowCount(), reader.readSignedVarLong());
            } else {
                addText(getTextField(section, sectionId, header), reader);
            }
        }
    }

    /** Returns the numbers of an event's field, or the references to its texts. */
    ValueList getEventField(int header) {
        Section section = sections[ColumnIds.FIELDS >>> ColumnIds.SECTION_BITS];
        section.ensureCapacity(header);
        return (header & 1) == 0
                ? getNumberField(section, ColumnIds.FIELDS, header)
                : getTextField(section, ColumnIds.FIELDS, header).getTexts();
    }

    /** Consumes a {@code text} of the buffer's data. */
    static void addText(TextEncoder encoder, ByteReader reader) {
        int offset = reader.getOffset();
        PackedText.skip(reader);
        encoder.addText(offset, reader.getOffset() - offset);
    }

    ValueList getScalar(int id) {
        ValueList column = scalars[id];
        if (column == null) {
            column = buffer.addColumn(id, ColumnIds.getScalarType(id));
            scalars[id] = column;
        }
        return column;
    }

    private ValueList getNumberField(Section section, int sectionId, int header) {
        ValueList column = section.numbers[header];
        if (column == null) {
            ColumnType type = sectionId == ColumnIds.FIELDS ? ColumnType.NUMBER : ColumnType.REPEATING_NUMBER;
            column = buffer.addColumn(sectionId + (header << ColumnIds.TEXT_PART_BITS), type);
            section.numbers[header] = column;
        }
        return column;
    }

    private TextEncoder getTextField(Section section, int sectionId, int header) {
        TextEncoder encoder = section.texts[header];
        if (encoder == null) {
            encoder = addTextEncoder(sectionId + (header << ColumnIds.TEXT_PART_BITS), TextEncoder.Usage.VALUE);
            section.texts[header] = encoder;
        }
        return encoder;
    }

    private TextEncoder addTextEncoder(int id, TextEncoder.Usage usage) {
        textEncoders.add(new TextEncoder(buffer, id, usage));
        return textEncoders.getLast();
    }
}
