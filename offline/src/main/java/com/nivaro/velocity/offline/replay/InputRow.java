package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** An event or a decision as a file gives it. A value is a string, a long, a boolean or null. */
final class InputRow {
    static final long NO_TIME = -1;

    /** A value of {@link #state}. */
    enum Marker {
        /** The default of the export's schema. */
        DEFAULT
    }

    private enum Tag {
        NULL,
        STRING,
        LONG,
        BOOLEAN,
        MARKER
    }

    /** The line of a text file, or the number of a row of Parquet. */
    final long number;

    /** By field id. A decision has only those of its key. */
    final @Nullable Object[] fields;

    /** Null for an event. */
    @Nullable
    String idempotencyKey;

    @Nullable
    String eventId;

    long time = NO_TIME;
    long logTime = NO_TIME;

    /** The guard of an event, or the decision; or {@link StreamDefinition#NO_DECISION}. */
    int decisionIndex = StreamDefinition.NO_DECISION;

    /** By parameter id. It can be shorter than their list. */
    @Nullable
    Object[] parameters = {};

    /** Empty for an approval, and null if the file has no outcome. */
    @Nullable
    String recordedReason;

    /** Whether the file names a guard or a decision, which the schema may lack. */
    boolean hasDecision;

    /** Without these columns, all rows are of one partition, and the log time stands for the offset. They are not written. */
    long partition;

    long offset;

    /** By id, the state after the recorded outcome; null for a field that the row does not show. It can be empty. */
    @Nullable
    Object[] state = {};

    /** By field id, the recorded values that the decision has computed from key state. Empty unless {@link #mayLackState}. */
    @Nullable
    Object[] newValues = {};

    /** Whether the export says that rows outside it may have set key state. Only then has {@link #state} a {@link Marker}. */
    boolean mayLackState;

    /** See {@link ExportTimeline#getLowestEventTime}. */
    long lowestEventTime;

    /** The outcome that a guarded event gets without a check of its conditions, or null. */
    @Nullable
    String keptReason;

    /** False if the row only changes the features of other rows, because another pass writes and counts it. */
    boolean isWritten = true;

    InputRow(long number, int fieldCount) {
        this.number = number;
        fields = new Object[fieldCount];
    }

    static InputRow read(ByteReader reader) {
        long number = reader.readVarLong();
        @Nullable Object[] fields = readValues(reader);
        var row = new InputRow(number, fields.length);
        System.arraycopy(fields, 0, row.fields, 0, fields.length);
        row.parameters = readValues(reader);
        row.state = readValues(reader);
        row.newValues = readValues(reader);
        row.idempotencyKey = (String) readValue(reader);
        row.eventId = (String) readValue(reader);
        row.recordedReason = (String) readValue(reader);
        row.keptReason = (String) readValue(reader);
        row.time = reader.readSignedVarLong();
        row.logTime = reader.readSignedVarLong();
        row.decisionIndex = (int) reader.readSignedVarLong();
        row.hasDecision = reader.readBoolean();
        row.mayLackState = reader.readBoolean();
        row.lowestEventTime = reader.readVarLong();
        row.isWritten = reader.readBoolean();
        return row;
    }

    ByteWriter write(ByteWriter writer) {
        writeValues(fields, writer.writeVarLong(number));
        writeValues(parameters, writer);
        writeValues(state, writer);
        writeValues(newValues, writer);
        writeValue(idempotencyKey, writer);
        writeValue(eventId, writer);
        writeValue(recordedReason, writer);
        writeValue(keptReason, writer);
        return writer.writeSignedVarLong(time)
                .writeSignedVarLong(logTime)
                .writeSignedVarLong(decisionIndex)
                .writeBoolean(hasDecision)
                .writeBoolean(mayLackState)
                .writeVarLong(lowestEventTime)
                .writeBoolean(isWritten);
    }

    /** Returns the recorded outcome, unless the row's decision in {@code stream} cannot give it. */
    @Nullable
    String findPossibleReason(StreamDefinition stream) {
        if (recordedReason == null || decisionIndex == StreamDefinition.NO_DECISION) {
            return null;
        }
        return recordedReason.isEmpty()
                        || stream.decisions()
                                .get(decisionIndex)
                                .listDeclineReasons()
                                .contains(recordedReason)
                ? recordedReason
                : null;
    }

    private static @Nullable Object[] readValues(ByteReader reader) {
        @Nullable Object[] values = new Object[reader.readCount()];
        for (int index = 0; index < values.length; index++) {
            values[index] = readValue(reader);
        }
        return values;
    }

    private static @Nullable Object readValue(ByteReader reader) {
        return switch (reader.readEnum(Tag.class)) {
            case NULL -> null;
            case STRING -> PackedText.read(reader);
            case LONG -> Long.valueOf(reader.readSignedVarLong());
            case BOOLEAN -> Boolean.valueOf(reader.readBoolean());
            case MARKER -> Marker.DEFAULT;
        };
    }

    private static void writeValues(@Nullable Object[] values, ByteWriter writer) {
        writer.writeVarLong(values.length);
        for (Object value : values) {
            writeValue(value, writer);
        }
    }

    private static void writeValue(@Nullable Object value, ByteWriter writer) {
        switch (value) {
            case null -> writer.writeEnum(Tag.NULL);
            case String text -> PackedText.write(writer.writeEnum(Tag.STRING), text);
            case Long integer -> writer.writeEnum(Tag.LONG).writeSignedVarLong(integer);
            case Boolean flag -> writer.writeEnum(Tag.BOOLEAN).writeBoolean(flag);
            default -> writer.writeEnum(Tag.MARKER);
        }
    }
}
