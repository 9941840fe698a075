package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.AggregatedEvent;
import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.RecentValues;
import com.nivaro.velocity.processor.aggregate.WindowOperation;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/** Adds to the {@link RecentValues} those primary and local keys of a new event that any feature set of its stream has. */
final class FeatureRecorder {
    private final ApplyProgress progress;
    private final RecentValues recentValues;
    private final KeyWindows[] keys;
    private final AggregatedEvent event;
    private final ByteWriter keyValue = new ByteWriter();

    FeatureRecorder(StreamDefinition stream, PartitionComponents components) {
        progress = components.progress();
        recentValues = components.windows().getRecentValues();
        keys = stream.featureSets().stream()
                .flatMap(set -> set.keyIndexes().stream())
                .distinct()
                .filter(keyIndex -> !stream.keys().get(keyIndex).isSecondary())
                .map(keyIndex -> components.windows().getWindows(stream.id(), keyIndex))
                .toArray(KeyWindows[]::new);
        event = new AggregatedEvent(stream);
    }

    /**
     * Records the event being applied if its request has asked for that. It must not have been added to any key.
     *
     * @param array has the event's record key from {@code recordKeyOffset}, which ends with {@code primaryKey}
     */
    void recordValues(byte[] array, int recordKeyOffset, WindowOperation primaryKey, FieldValues fields) {
        if (!progress.keepsValues()) {
            return;
        }
        long logTime = progress.getLogTime();
        event.wrap(array, recordKeyOffset, primaryKey, logTime, fields, true);
        recentValues.beginEvent(progress.getOffset(), logTime);
        for (KeyWindows key : keys) {
            if (key.hasKey(event)) {
                keyValue.clear();
                key.writeKey(event, keyValue);
                key.loadTotals(keyValue.getArray(), 0, keyValue.getSize(), logTime);
                recentValues.addLoadedValues(key, progress.isTimeUncertain());
            }
        }
        recentValues.endEvent();
    }
}
