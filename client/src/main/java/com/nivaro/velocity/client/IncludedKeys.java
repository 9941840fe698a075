package com.nivaro.velocity.client;

import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.client.internal.call.FutureResults;
import com.nivaro.velocity.client.internal.codec.StreamCodec;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Reads the keys of {@link AppendOptions#include}. The event is durable by then, so no failure may fail the call. */
final class IncludedKeys {
    private IncludedKeys() {}

    /**
     * Returns {@code result} with each included key, or with its name among the missing ones. An answer is held
     * while other reads are pending only if {@code admission} accepts it.
     */
    static CompletableFuture<AppendResult> readKeys(
            Call call,
            StreamCodec stream,
            Event event,
            AppendOptions options,
            AppendResult result,
            Predicate<Object> admission) {
        List<String> keyNames = options.include().stream().distinct().toList();
        Map<String, CompletableFuture<Optional<ReadResult>>> reads = new LinkedHashMap<>();
        // The replay of a first answer has only stored values, and a new read would reflect this and later events.
        if (!(options.excludeCurrent() && result.isDuplicate()) && admission.test(result)) {
            ReadOptions readOptions = ReadOptions.DEFAULTS
                    .withMaxStalenessMillis(ReadOptions.UNLIMITED_STALENESS_MILLIS)
                    .withMinPosition(result.getToken());
            for (String keyName : keyNames) {
                try {
                    String keyValue = stream.findKeyValue(stream.getKeyIndex(keyName), event.getFields());
                    if (keyValue != null) {
                        reads.put(
                                keyName,
                                EventCalls.readAggregates(call, stream, keyName, keyValue, readOptions)
                                        .handle((answer, failure) ->
                                                Optional.ofNullable(answer).filter(admission)));
                    }
                } catch (VelocityException invalidKey) {
                    // A key that was added to a live schema does not limit the event's value, which then is no key.
                    reads.put(keyName, CompletableFuture.completedFuture(Optional.empty()));
                }
            }
        }
        return FutureResults.whenAllDone(reads.values(), () -> addAnswers(result, keyNames, reads));
    }

    private static AppendResult addAnswers(
            AppendResult result, List<String> keyNames, Map<String, CompletableFuture<Optional<ReadResult>>> reads) {
        Map<String, ReadResult> included = new LinkedHashMap<>();
        reads.forEach((keyName, read) -> read.join().ifPresent(answer -> included.put(keyName, answer)));
        return new AppendResult(
                result.aggregates(),
                result.asOf(),
                result.position(),
                result.originalPosition(),
                Collections.unmodifiableMap(included),
                Stream.concat(
                                result.missing().stream(),
                                keyNames.stream().filter(keyName -> !included.containsKey(keyName)))
                        .distinct()
                        .toList(),
                result.decision(),
                result.clusterId(),
                result.features());
    }
}
