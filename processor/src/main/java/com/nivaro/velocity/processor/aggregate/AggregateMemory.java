package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import java.util.ArrayList;
import java.util.List;

/**
 * The memory of one aggregate in one partition, with its share of the keys and of what it has in common with other
 * aggregates. The allocator's free space and the aggregates of a pending schema are not included.
 *
 * @param keyCount the number of values of its key name that have any window state
 */
public record AggregateMemory(String stream, String key, AggregateDefinition aggregate, long bytes, long keyCount) {
    /** Its work does not grow with the state. */
    public static List<AggregateMemory> listAggregates(PartitionWindows windows) {
        List<AggregateMemory> memories = new ArrayList<>();
        windows.listCurrentWindows().forEach(key -> memories.addAll(listAggregates(windows, key)));
        return memories;
    }

    static List<AggregateMemory> listAggregates(PartitionWindows windows, KeyWindows key) {
        KeyDefinition definition = key.getDefinition();
        String streamName =
                windows.getSchema().getStreams().get(definition.streamId()).name();
        long[] bytesByAggregate = key.getResults().estimateBytes();
        long keyCount = key.getColumns().getStore().getKeyCount();
        return definition.aggregates().stream()
                .map(aggregate -> new AggregateMemory(
                        streamName,
                        definition.name(),
                        aggregate,
                        bytesByAggregate[definition.aggregateNames().indexOf(aggregate.name())],
                        keyCount))
                .toList();
    }
}
