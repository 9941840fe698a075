package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.processor.apply.OfflineWindows;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.processor.format.EventRecord;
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
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives the keys of one partition the state that rows outside the export have set. Each outcome shows the state after it. A value
 * that differs from the last one shown, and that the row's own decision has not set, was set by such a row. All other state is the
 * replay's own, so a changed rule has its effect.
 *
 * <p>No row shows the value that a decision has read and replaced. If rows may be missing before it, that value is <em>unknown</em>,
 * and the row keeps its recorded results. One thread at a time may call it.
 */
final class RecordedStates {
    private static final Sighting NO_SIGHTING = new Sighting(new byte[0], false);

    /** One field of one key. */
    record Slot(ByteBuffer recordKey, int fieldId) {}

    /** The slots that a row's recorded decision has updated, and one of those fields whose earlier value it reads and is unknown. */
    record Updates(List<Slot> slots, @Nullable FieldDefinition unknownField) {
        static final Updates NONE = new Updates(List.of(), null);
    }

    /** {@code value} is empty for a default. {@code isComplete} tells whether the file has all later rows. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Sighting(byte[] value, boolean isComplete) {}

    private final StreamDefinition stream;
    private final ReplayRecords records;
    private final OfflineWindows windows;

    /** By decision, the ids of the state fields that it reads. */
    private final List<Set<Integer>> readFieldIds;

    /** By id, whether the field can be unknown. Other fields need no sighting of their default. */
    private final boolean[] canBeUnknown;

    private final Map<Slot, Sighting> sightings = new HashMap<>();

    RecordedStates(ReplayOptions options, ReplayRecords records, OfflineWindows windows) {
        stream = options.stream();
        this.records = records;
        this.windows = windows;
        readFieldIds = stream.decisions().stream()
                .map(decision -> decision.listMembers(Member.Variable.STATE).stream()
                        .map(Member::id)
                        .collect(Collectors.toSet()))
                .toList();
        canBeUnknown = new boolean[stream.stateFields().size()];
        for (int index = 0; index < readFieldIds.size(); index++) {
            for (int id : stream.decisions().get(index).stateUpdates().keySet()) {
                canBeUnknown[id] |= readFieldIds.get(index).contains(id)
                        || (options.replacesGuards()
                                && readFieldIds.get(options.guardIndex()).contains(id));
            }
        }
    }

    /** Stores the values that precede {@code row}. */
    Updates adoptEarlierValues(ReplayRow row, byte[][] recordKeys) {
        List<Slot> updatedSlots = new ArrayList<>();
        FieldDefinition unknownField = null;
        for (byte[] recordKey : recordKeys) {
            int keyIndex = RecordKeys.isStateKey(recordKey, 0) ? readKeyIndex(recordKey) : -1;
            for (FieldDefinition field : stream.stateFields()) {
                byte[] value = field.keyIndex() == keyIndex ? row.state[field.id()] : null;
                if (value == null) {
                    continue;
                }
                var slot = new Slot(ByteBuffer.wrap(recordKey), field.id());
                Sighting last = Objects.requireNonNullElse(
                        value.length == 0 && !canBeUnknown[field.id()]
                                ? sightings.remove(slot)
                                : sightings.put(slot, new Sighting(value, !row.precedesMissingRows)),
                        NO_SIGHTING);
                if (wasUpdated(row, field)) {
                    updatedSlots.add(slot);
                    if (!last.isComplete && readFieldIds.get(row.decisionIndex).contains(field.id())) {
                        unknownField = field;
                    }
                } else if (!Arrays.equals(value, last.value)) {
                    storeValue(slot, value);
                }
            }
        }
        return new Updates(updatedSlots, unknownField);
    }

    /** Follows the application of {@code row}. It stores the recorded results if the file lacks an input, or rejects the row. */
    void adoptResults(ReplayRow row, Updates updates, byte[][] recordKeys) {
        FieldDefinition unknownField = updates.unknownField;
        if (unknownField != null && !row.lacksEvent) {
            if (row.decisionIndex != row.recordedDecisionIndex || !hasRecordedEventValues(row, recordKeys)) {
                row.rejection = EventFormat.createInputError(
                        ("its result depends on the state %s, which events before --from or expired ones may have set, and which no row"
                                        + " shows; export without --from, or drop the column _nondefault_state if no event has expired")
                                .formatted(unknownField.name()));
                return;
            }
            row.reason = "";
            row.hasUnknownState = true;
        }
        if (unknownField != null || row.lacksEvent) {
            updates.slots.forEach(slot -> storeValue(slot, Objects.requireNonNull(row.state[slot.fieldId])));
        }
    }

    private boolean wasUpdated(ReplayRow row, FieldDefinition field) {
        return "".equals(row.recordedReason)
                && row.recordedDecisionIndex != StreamDefinition.NO_DECISION
                && stream.decisions()
                        .get(row.recordedDecisionIndex)
                        .stateUpdates()
                        .containsKey(field.id());
    }

    /** Returns whether the row's approval, which the file has recorded, has changed its event as it did then. */
    private boolean hasRecordedEventValues(ReplayRow row, byte[][] recordKeys) {
        DecisionDefinition decision = stream.decisions().get(row.decisionIndex);
        if (!row.reason.isEmpty()) {
            return !row.isEvent() && decision.eventUpdates().isEmpty();
        }
        for (byte[] recordKey : recordKeys) {
            if (RecordKeys.isEventKey(recordKey)) {
                FieldValues event = EventRecord.decode(Objects.requireNonNull(findRecord(recordKey)))
                        .loadFields(new FieldValues(stream.fields()));
                for (int id : ExportRowParser.listFieldsFromState(decision)) {
                    var value = new ByteWriter();
                    event.writeField(stream.fields().get(id), value);
                    if (!Arrays.equals(value.toByteArray(), row.newValues[id])) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    @SuppressWarnings("ByteBufferBackingArray") // It wraps the whole array.
    private void storeValue(Slot slot, byte[] value) {
        byte[] recordKey = slot.recordKey.array();
        FieldValues stored = KeyStateRecord.loadFields(
                Objects.requireNonNullElse(findRecord(recordKey), KeyStateRecord.EMPTY),
                new FieldValues(stream.stateFields()));
        var fields = new ByteWriter();
        for (FieldDefinition field : stream.stateFields()) {
            if (field.id() == slot.fieldId) {
                fields.writeBytes(value);
            } else if (stored.isStored(field.id())) {
                stored.writeField(field, fields);
            }
        }
        windows.putKeyState(recordKey, KeyStateRecord.encodeValue(fields.toByteArray()));
    }

    private byte @Nullable [] findRecord(byte[] recordKey) {
        return records.findRecords(new byte[][] {recordKey})[0];
    }

    private static int readKeyIndex(byte[] stateKey) {
        var reader = new ByteReader(stateKey);
        RecordKeys.readStreamId(reader);
        PackedText.skip(reader);
        return reader.hasRemaining() ? reader.readVarInt() : 0;
    }
}
