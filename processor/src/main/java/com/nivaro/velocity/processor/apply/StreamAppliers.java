package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.state.PartitionComponents;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The appliers of each stream, for the partition's current version of the schema. */
public final class StreamAppliers {
    private final PartitionComponents components;
    private EventApplier[] eventsByStream = {};
    private DecisionApplier[] decisionsByStream = {};
    private LocalKeyPrefetcher[] prefetchersByStream = {};
    private @Nullable PlainAppends[] plainAppendsByStream = {};

    public StreamAppliers(PartitionComponents components) {
        this.components = components;
        followSchema();
    }

    public EventApplier getEventApplier(int streamId) {
        return eventsByStream[streamId];
    }

    public DecisionApplier getDecisionApplier(int streamId) {
        return decisionsByStream[streamId];
    }

    @Nullable
    PlainAppends findPlainAppends(int streamId) {
        return plainAppendsByStream[streamId];
    }

    LocalKeyPrefetcher getPrefetcher(int streamId) {
        return prefetchersByStream[streamId];
    }

    /** Must follow each change of the schema. */
    public void followSchema() {
        List<StreamDefinition> streams = components.getSchema().getStreams();
        eventsByStream = streams.stream()
                .map(stream -> new EventApplier(stream, components))
                .toArray(EventApplier[]::new);
        decisionsByStream = streams.stream()
                .map(stream -> new DecisionApplier(stream, components, eventsByStream[stream.id()]))
                .toArray(DecisionApplier[]::new);
        prefetchersByStream = streams.stream()
                .map(stream -> new LocalKeyPrefetcher(stream, components.windows()))
                .toArray(LocalKeyPrefetcher[]::new);
        plainAppendsByStream = new PlainAppends[streams.size()];
        if (components.windows().findOfflineOutput() != null) {
            return;
        }
        for (StreamDefinition stream : streams) {
            plainAppendsByStream[stream.id()] = PlainAppends.create(
                    stream,
                    components,
                    eventsByStream[stream.id()].getAggregator().findReplayRanges());
        }
    }
}
