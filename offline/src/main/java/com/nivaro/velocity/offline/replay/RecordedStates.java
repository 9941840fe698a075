package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.processor.apply.OfflineWindows;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.format.KeyStateRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Gives the keys of one partition the state that rows outside the export have set. Each outcome shows the state after it. A value
 * that differs from the last one shown, and that the row's own decision has not set, was set by such a row. All other state is the
 * replay's own, so a changed rule has its effect. One thread at a time may call it.
 */
final class RecordedStates {
    private static final byte[] DEFAULT = {};

    /** One field of one key. */
    record Slot(ByteBuffer recordKey, FieldDefinition field) {}

    /** {@code isFirst} tells whether no earlier row has shown the field with another value than its default. */
    record Update(Slot slot, boolean isFirst) {}

    private final StreamDefinition stream;
    private final ReplayRecords records;
    private final OfflineWindows windows;
    private final Map<Slot, byte[]> shownValues = new HashMap<>();

    RecordedStates(StreamDefinition stream, ReplayRecords records, OfflineWindows windows) {
        this.stream = stream;
        this.records = records;
        this.windows = windows;
    }

    /** Returns false if {@link #adoptEarlierValues} would do nothing. */
    boolean concernsRow(ReplayRow row) {
        for (byte[] value : row.state) {
            if (value != null && (value.length > 0 || !shownValues.isEmpty())) {
                return true;
            }
        }
        return false;
    }

    /** Stores the values that precede {@code row}, and returns the changes that its recorded decision has made. */
    List<Update> adoptEarlierValues(ReplayRow row, byte[][] recordKeys) {
        List<Update> updates = new ArrayList<>();
        for (byte[] recordKey : recordKeys) {
            int keyIndex = RecordKeys.isStateKey(recordKey, 0) ? readKeyIndex(recordKey) : -1;
            for (FieldDefinition field : stream.stateFields()) {
                byte[] value = field.keyIndex() == keyIndex ? row.state[field.id()] : null;
                var slot = new Slot(ByteBuffer.wrap(recordKey), field);
                if (value == null || Arrays.equals(value, shownValues.getOrDefault(slot, DEFAULT))) {
                    continue;
                }
                boolean isFirst = shownValues.put(slot, value) == null;
                if (wasUpdated(row, field)) {
                    updates.add(new Update(slot, isFirst));
                } else {
                    storeValue(slot, value);
                }
            }
        }
        return updates;
    }

    /** Follows the application of {@code row}. It stores the results of a decision whose inputs the file lacks. */
    void adoptResults(ReplayRow row, List<Update> updates) {
        for (Update update : updates) {
            FieldDefinition field = update.slot.field;
            boolean mayLackInput = update.isFirst && readsField(row, field);
            if (row.lacksEvent || (mayLackInput && row.reason.isEmpty())) {
                storeValue(update.slot, Objects.requireNonNull(row.state[field.id()]));
            } else if (mayLackInput && row.lacksEarlierRows) {
                row.rejection = EventFormat.createInputError(
                        "the outcome has changed, and depends on the state %s from before --from, which the export lacks; export without --from"
                                .formatted(field.name()));
            }
        }
    }

    private boolean wasUpdated(ReplayRow row, FieldDefinition field) {
        return "".equals(row.recordedReason)
                && row.recordedDecisionIndex != StreamDefinition.NO_DECISION
                && getDecision(row).stateUpdates().containsKey(field.id());
    }

    private boolean readsField(ReplayRow row, FieldDefinition field) {
        return getDecision(row).listMembers(Member.Variable.STATE).stream()
                .anyMatch(member -> member.id() == field.id());
    }

    private DecisionDefinition getDecision(ReplayRow row) {
        return stream.decisions().get(row.recordedDecisionIndex);
    }

    @SuppressWarnings("ByteBufferBackingArray") // It wraps the whole array.
    private void storeValue(Slot slot, byte[] value) {
        byte[] recordKey = slot.recordKey.array();
        FieldValues stored = KeyStateRecord.loadFields(
                Objects.requireNonNullElse(records.findRecords(new byte[][] {recordKey})[0], KeyStateRecord.EMPTY),
                new FieldValues(stream.stateFields()));
        var fields = new ByteWriter();
        for (FieldDefinition field : stream.stateFields()) {
            if (field.id() == slot.field.id()) {
                fields.writeBytes(value);
            } else if (stored.isStored(field.id())) {
                stored.writeField(field, fields);
            }
        }
        windows.putKeyState(recordKey, KeyStateRecord.encodeValue(fields.toByteArray()));
    }

    private static int readKeyIndex(byte[] stateKey) {
        var reader = new ByteReader(stateKey);
        RecordKeys.readStreamId(reader);
        PackedText.skip(reader);
        return reader.hasRemaining() ? reader.readVarInt() : 0;
    }
}
