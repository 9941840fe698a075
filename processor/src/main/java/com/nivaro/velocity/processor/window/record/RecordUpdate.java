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

    /** By rising id. */
    private final Section[] sections;

    /** By section: the value index of each cell, and the conditions of which one must hold, or 0 if none must. */
    private final long[] valueIndexes;

    private final long[] conditionBits;

    private final EventTimes[] eventTimes;
    private final long[] timeConditionBits;

    public RecordUpdate(RecordStore store, List<ColumnInput> inputs) {
        this.store = store;
        sections = inputs.stream()
                .map(input -> input.column.section())
                .distinct()
                .sorted(Comparator.comparingInt(section -> section.id))
                .toArray(Section[]::new);
        valueIndexes = new long[sections.length];
        conditionBits = new long[sections.length];
        for (int index = 0; index < sections.length; index++) {
            boolean takesEveryEvent = false;
            for (ColumnInput input : inputs) {
                if (input.column.section().equals(sections[index])) {
                    valueIndexes[index] |=
                            (long) input.valueIndex << (EventOperands.INDEX_BITS * (input.column.cell() - 1));
                    conditionBits[index] |= input.conditionBit;
                    takesEveryEvent |= input.conditionBit == 0;
                }
            }
            conditionBits[index] = takesEveryEvent ? 0 : conditionBits[index];
        }
        Map<EventTimes, Long> bitByTimes = new LinkedHashMap<>();
        inputs.forEach(input -> bitByTimes.put(input.column.table().getClock().getEventTimes(), input.conditionBit));
        eventTimes = bitByTimes.keySet().toArray(EventTimes[]::new);
        timeConditionBits =
                bitByTimes.values().stream().mapToLong(Long::longValue).toArray();
    }

    /** An event of an earlier version can change a cell whose columns have all been dropped. Nothing reads that cell. */
    public void addEvent(WindowKey key, long time, EventOperands event, long logTime) {
        long failedBits = event.failedConditionBits;
        for (int index = 0; index < eventTimes.length; index++) {
            if ((failedBits & timeConditionBits[index]) == 0) {
                eventTimes[index].addTime(time);
            }
        }
        store.followClocks();
        Rows rows = store.rows;
        int offset = 0;
        for (int index = 0; index < sections.length; index++) {
            Section section = sections[index];
            long bits = conditionBits[index];
            if ((bits != 0 && (bits & ~failedBits) == 0) || section.isDropped()) {
                continue;
            }
            if (offset == 0) {
                store.record.openOrCreateKey(key);
                offset = store.record.getContentOffset();
            }
            int previousLength = store.openSectionForChange(section, offset);
            if (!section.tryAddEvent(rows, time, event, valueIndexes[index], logTime)) {
                section.stageEvent(event, valueIndexes[index]);
                section.addStagedValues(rows, key, time, logTime, store.buffer);
            }
            section.storedBytes += rows.getLength() - previousLength;
            offset = rows.getEndOffset();
        }
        store.record.storeChanges();
    }
}
