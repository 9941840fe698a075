package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.processor.apply.OfflineWindows;
import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.format.KeyStateRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the keys of one partition the state that rows outside the export have set. Each outcome shows the state after it. A value
 * that differs from the last one shown, and that the row's own decision has not set, was set by such a row. All other state is the
 * replay's own, so a changed rule has its effect.
 *
 * <p>No row shows the value that a decision has read and replaced. If rows may be missing before it, that value is <em>unknown</em>,
 * and the row keeps its recorded results. A decision whose windows reach before the file leaves its recorded state too. One thread at a time may call it.
 */
final class RecordedStates {
    private static final Sighting NO_SIGHTING = new Sighting(new byte[0], false);

    /** One field of one key. */
    record Slot(ByteBuffer recordKey, int fieldId) {}

    /** The slots that a row's recorded decision updates on approval, and one whose earlier value it has read and replaced, and is unknown. */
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

    /** The slots that recorded approvals have updated, unless the export may lack state. */
    private final Set<Slot> explainedSlots = new HashSet<>();

    private final BitSet confirmedDefaultIds = new BitSet();

    /** By decision, the windows of the aggregates that it reads. */
    private final List<List<TimeWindow>> readWindows;

    RecordedStates(ReplayOptions options, ReplayRecords records, OfflineWindows windows) {
        stream = options.stream();
        this.records = records;
        this.windows = windows;
        readFieldIds = stream.decisions().stream()
                .map(decision -> decision.listMembers(Member.Variable.STATE).stream()
                        .map(Member::id)
                        .collect(Collectors.toSet()))
                .toList();
        readWindows = stream.decisions().stream()
                .map(decision -> stream.keys().stream()
                        .flatMap(key -> key.aggregates().stream()
                                .filter(aggregate ->
                                        decision.listAggregateNames(key.index()).contains(aggregate.name())))
                        .map(AggregateDefinition::window)
                        .toList())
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
                if (!row.mayLackState) {
                    checkValue(row, slot, value);
                    continue;
                }
                boolean precedesMissingRows = !row.isEvent() && row.logTime < row.lowestEventTime;
                Sighting last = Objects.requireNonNullElse(
                        value.length == 0 && !canBeUnknown[field.id()]
                                ? sightings.remove(slot)
                                : sightings.put(slot, new Sighting(value, !precedesMissingRows)),
                        NO_SIGHTING);
                if (updatesField(row, field.id())) {
                    updatedSlots.add(slot);
                }
                if (wasUpdated(row, field.id())) {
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
        if (unknownField != null || row.lacksEvent || (!updates.slots.isEmpty() && readsMissingEvents(row))) {
            for (Slot slot : updates.slots) {
                row.hasUnknownState |= storeValue(slot, Objects.requireNonNull(row.state[slot.fieldId]));
            }
        }
    }

    /** Notes what {@link UnexplainedStates} needs. */
    private void checkValue(ReplayRow row, Slot slot, byte[] value) {
        if (wasUpdated(row, slot.fieldId)) {
            explainedSlots.add(slot);
        } else if (value.length > 0 && !explainedSlots.contains(slot)) {
            row.unexplainedFieldIds = appendId(row.unexplainedFieldIds, slot.fieldId);
        } else if (value.length == 0 && !confirmedDefaultIds.get(slot.fieldId) && !explainedSlots.contains(slot)) {
            confirmedDefaultIds.set(slot.fieldId);
            row.confirmedDefaultIds = appendId(row.confirmedDefaultIds, slot.fieldId);
        }
    }

    private static List<Integer> appendId(List<Integer> ids, int id) {
        return Stream.concat(ids.stream(), Stream.of(id)).toList();
    }

    private boolean readsMissingEvents(ReplayRow row) {
        return readWindows.get(row.decisionIndex).stream()
                .anyMatch(window -> row.lowestEventTime == Long.MAX_VALUE
                        || window.getExpiryTime(row.lowestEventTime - 1) > row.logTime);
    }

    private boolean wasUpdated(ReplayRow row, int fieldId) {
        return "".equals(row.recordedReason) && updatesField(row, fieldId);
    }

    private boolean updatesField(ReplayRow row, int fieldId) {
        return row.recordedDecisionIndex != StreamDefinition.NO_DECISION
                && stream.decisions()
                        .get(row.recordedDecisionIndex)
                        .stateUpdates()
                        .containsKey(fieldId);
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

    /** Returns whether that has changed the field's value. */
    @SuppressWarnings("ByteBufferBackingArray") // It wraps the whole array.
    private boolean storeValue(Slot slot, byte[] value) {
        byte[] recordKey = slot.recordKey.array();
        FieldValues stored = KeyStateRecord.loadFields(
                Objects.requireNonNullElse(findRecord(recordKey), KeyStateRecord.EMPTY),
                new FieldValues(stream.stateFields()));
        var earlierValue = new ByteWriter();
        if (stored.isStored(slot.fieldId)) {
            stored.writeField(stream.stateFields().get(slot.fieldId), earlierValue);
        }
        if (Arrays.equals(earlierValue.toByteArray(), value)) {
            return false;
        }
        var fields = new ByteWriter();
        for (FieldDefinition field : stream.stateFields()) {
            if (field.id() == slot.fieldId) {
                fields.writeBytes(value);
            } else if (stored.isStored(field.id())) {
                stored.writeField(field, fields);
            }
        }
        windows.putKeyState(recordKey, KeyStateRecord.encodeValue(fields.toByteArray()));
        return true;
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
