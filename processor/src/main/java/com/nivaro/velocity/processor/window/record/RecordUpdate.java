package com.nivaro.velocity.processor.window.record;

import com.nivaro.velocity.processor.window.EventTimes;
import com.nivaro.velocity.processor.window.WindowKey;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Adds new events to the records of a {@link RecordStore}, for the columns of one version of the schema. */
public final class RecordUpdate {
    /**
     * What one column takes of {@link EventOperands}.
     *
     * @param valueIndex for a count or a sum, that of a value that is 0 if the condition fails
     * @param conditionBit 0 if the column takes every event
     */
    public record ColumnInput(RecordColumn column, int valueIndex, long conditionBit) {}

    private final RecordStore store;
    private final OpenRecord record;

    /** By rising id. */
    private final Section[] sections;

    /** By section: the value index of each cell, and its {@linkplain #combineConditions conditions}. */
    private final long[] valueIndexes;

    private final long[] conditionBits;
    private final long anyConditionBits;

    private final EventTimes[] eventTimes;
    private final long[] timeConditionBits;

    // Of the event that is being added.
    private WindowKey key = new WindowKey();
    private EventOperands event = new EventOperands(0);
    private long time;
    private long logTime;
    private int previousLength;

    public RecordUpdate(RecordStore store, List<ColumnInput> inputs) {
        this.store = store;
        record = store.record;
        sections = inputs.stream()
                .map(input -> input.column.section())
                .distinct()
                .sorted(Comparator.comparingInt(section -> section.id))
                .toArray(Section[]::new);
        valueIndexes = new long[sections.length];
        conditionBits = new long[sections.length];
        for (int index = 0; index < sections.length; index++) {
            Section section = sections[index];
            List<ColumnInput> sectionInputs = inputs.stream()
                    .filter(input -> input.column.section().equals(section))
                    .toList();
            for (ColumnInput input : sectionInputs) {
                valueIndexes[index] |=
                        (long) input.valueIndex << (EventOperands.INDEX_BITS * (input.column.cell() - 1));
            }
            conditionBits[index] = combineConditions(sectionInputs);
        }
        anyConditionBits = combineConditions(inputs);
        Map<EventTimes, Long> bitByTimes = new LinkedHashMap<>();
        inputs.forEach(input -> bitByTimes.put(input.column.table().getClock().getEventTimes(), input.conditionBit));
        eventTimes = bitByTimes.keySet().toArray(EventTimes[]::new);
        timeConditionBits =
                bitByTimes.values().stream().mapToLong(Long::longValue).toArray();
    }

    /** An event of an earlier version can change a cell whose columns have all been dropped. Nothing reads that cell. */
    public void addEvent(WindowKey eventKey, long eventTime, EventOperands operands, long currentLogTime) {
        key = eventKey;
        event = operands;
        time = eventTime;
        logTime = currentLogTime;
        long failedBits = operands.failedConditionBits;
        for (int index = 0; index < eventTimes.length; index++) {
            if ((failedBits & timeConditionBits[index]) == 0) {
                eventTimes[index].addTime(eventTime);
            }
        }
        if (takesEvent(anyConditionBits, failedBits)) {
            store.followClocks();
            record.openOrCreateKey(eventKey);
            addToSections(failedBits, operands.values);
            record.storeChanges();
        }
    }

    long getLogTime() {
        return logTime;
    }

    byte[] getTexts() {
        return event.texts;
    }

    int getRecordLength() {
        return record.getLength();
    }

    /** Adds {@code addedBytes} undefined bytes to the end of the section at {@code address}, and returns its new address. */
    long growSection(Section section, long address, int length, int addedBytes) {
        int offset = getOffset(address);
        record.resizeRange(offset + length, addedBytes);
        section.storedBytes += addedBytes;
        return record.getAddress() + offset;
    }

    /** Opens the section at {@code address} for a change, which {@link #closeRows} ends. */
    Rows openRows(Section section, long address) {
        previousLength = store.openSectionForChange(section, getOffset(address));
        return store.rows;
    }

    /** Returns the length of the section. */
    int closeRows(Section section) {
        section.storedBytes += store.rows.getLength() - previousLength;
        return store.rows.getLength();
    }

    /** Like {@link Section#addEvent} for every case, and for only the cells that have a value index. */
    int addStagedEvent(Section section, long address, long indexes) {
        section.stageEvent(event, indexes);
        section.addStagedValues(openRows(section, address), key, time, logTime, store.buffer);
        return closeRows(section);
    }

    private static boolean takesEvent(long bits, long failedBits) {
        return bits == 0 || (bits & ~failedBits) != 0;
    }

    /** Returns the conditions of which one must hold for any of {@code inputs} to take an event, or 0 if none must. */
    private static long combineConditions(List<ColumnInput> inputs) {
        return inputs.stream().anyMatch(input -> input.conditionBit == 0)
                ? 0
                : inputs.stream().mapToLong(ColumnInput::conditionBit).reduce(0, (left, right) -> left | right);
    }

    private void addToSections(long failedBits, long[] values) {
        int offset = record.getContentOffset();
        for (int index = 0; index < sections.length; index++) {
            Section section = sections[index];
            if (!takesEvent(conditionBits[index], failedBits) || section.isDropped()) {
                continue;
            }
            long address = record.getAddress() + offset;
            if (offset < record.getLength() && RowView.getSectionId(address) == section.id) {
                offset += section.addEvent(this, address, time, values, valueIndexes[index]);
            } else {
                offset = addToLaterSection(section, offset, values, valueIndexes[index]);
            }
        }
    }

    /** The section is after others from {@code offset} on, or the record lacks it. Returns the offset of its end. */
    private int addToLaterSection(Section section, int offset, long[] values, long indexes) {
        int start = store.skipSectionsBefore(section, offset);
        long address = record.getAddress() + start;
        boolean isStored = start < record.getLength() && RowView.getSectionId(address) == section.id;
        return start
                + (isStored
                        ? section.addEvent(this, address, time, values, indexes)
                        : addStagedEvent(section, address, indexes));
    }

    private int getOffset(long address) {
        return (int) (address - record.getAddress());
    }
}
