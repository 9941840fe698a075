package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.OfflineOutput;
import com.nivaro.velocity.processor.aggregate.OwnKeys;
import com.nivaro.velocity.processor.aggregate.RecentValues;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.processor.window.WindowKey;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds to the {@link RecentValues} those primary and local keys of a new event that any feature set of its stream has. */
final class FeatureRecorder {
    private final ApplyProgress progress;
    private final RecentValues recentValues;
    private final KeyWindows[] keys;
    private final @Nullable OfflineOutput offlineOutput;

    FeatureRecorder(StreamDefinition stream, PartitionComponents components) {
        progress = components.progress();
        recentValues = components.windows().getRecentValues();
        offlineOutput = components.windows().findOfflineOutput();
        Stream<Integer> keyIndexes = offlineOutput == null
                ? stream.featureSets().stream().flatMap(set -> set.keyIndexes().stream())
                : stream.keys().stream().map(KeyDefinition::index);
        keys = keyIndexes
                .distinct()
                .filter(keyIndex -> !stream.keys().get(keyIndex).isSecondary())
                .map(keyIndex -> components.windows().getWindows(stream.id(), keyIndex))
                .toArray(KeyWindows[]::new);
    }

    /** Reads the keys of the event being applied if its request has asked for that, and leaves their totals loaded. */
    void loadValues(OwnKeys eventKeys) {
        if (offlineOutput != null) {
            writeOfflineValues(eventKeys, offlineOutput);
        } else if (progress.keepsValues()) {
            addRecentValues(eventKeys);
        }
    }

    /** Keeps the values of {@link #loadValues}, once the event is known to be stored. */
    void keepValues() {
        if (offlineOutput == null && progress.keepsValues()) {
            recentValues.endEvent();
        }
    }

    private void addRecentValues(OwnKeys eventKeys) {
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

    private void writeOfflineValues(OwnKeys eventKeys, OfflineOutput output) {
        for (KeyWindows key : keys) {
            WindowKey value = eventKeys.findKey(key.getDefinition().index());
            ByteWriter values = value == null
                    ? null
                    : output.beginValues(key.getDefinition().index());
            if (value != null && values != null) {
                key.loadTotals(value, progress.getLogTime());
                key.writeTotals(values);
            }
        }
    }
}
