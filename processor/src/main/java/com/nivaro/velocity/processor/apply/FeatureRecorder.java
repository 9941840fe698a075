package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.OwnKeys;
import com.nivaro.velocity.processor.aggregate.RecentValues;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.processor.window.WindowKey;

/** Adds to the {@link RecentValues} those primary and local keys of a new event that any feature set of its stream has. */
final class FeatureRecorder {
    private final ApplyProgress progress;
    private final RecentValues recentValues;
    private final KeyWindows[] keys;

    FeatureRecorder(StreamDefinition stream, PartitionComponents components) {
        progress = components.progress();
        recentValues = components.windows().getRecentValues();
        keys = stream.featureSets().stream()
                .flatMap(set -> set.keyIndexes().stream())
                .distinct()
                .filter(keyIndex -> !stream.keys().get(keyIndex).isSecondary())
                .map(keyIndex -> components.windows().getWindows(stream.id(), keyIndex))
                .toArray(KeyWindows[]::new);
    }

    /** Reads the keys of the event being applied if its request has asked for that, and leaves their totals loaded. */
    void loadValues(OwnKeys eventKeys) {
        if (!progress.keepsValues()) {
            return;
        }
        long logTime = progress.getLogTime();
        recentValues.beginEvent(progress.getOffset(), logTime);
        for (KeyWindows key : keys) {
            WindowKey value = eventKeys.findKey(key.getDefinition().index());
            if (value != null) {
                key.loadTotals(value, logTime);
                recentValues.addLoadedValues(key, progress.isTimeUncertain());
            }
        }
    }

    /** Keeps the values of {@link #loadValues}, once the event is known to be stored. */
    void keepValues() {
        if (progress.keepsValues()) {
            recentValues.endEvent();
        }
    }
}
