package com.nivaro.velocity.server.http;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The elements of a body that is known to be valid JSON. Decoded elements can take more than ten times the size of
 * their JSON, so those of a large body are not kept, but decoded again one at a time.
 */
final class Batch<T> {
    private static final int MAX_RETAINED_BODY_BYTES = 2 << 20;

    private final ByteWriter body;
    private final String arrayName;
    private final Function<StrictJsonReader, T> decoder;
    private final @Nullable List<CompletableFuture<T>> elements;
    private final int size;

    /** Throws unless {@code body} is an object whose only member is the array {@code arrayName}. */
    Batch(ByteWriter body, String arrayName, Function<StrictJsonReader, T> decoder) {
        this.body = body;
        this.arrayName = arrayName;
        this.decoder = decoder;
        if (body.getSize() <= MAX_RETAINED_BODY_BYTES) {
            elements = mapElements(Function.identity());
            size = elements.size();
        } else {
            elements = null;
            size = mapElements(_ -> true).size();
        }
    }

    int getSize() {
        return size;
    }

    /**
     * Starts all writes at once, and returns an answer or a problem for each. An unknown stream fails a request without
     * effect as a whole.
     */
    CompletableFuture<?> callForEach(Function<T, CompletableFuture<?>> operation, ResultCharge charge) {
        BatchResults results = new BatchResults(size, charge, ErrorCode.OUTCOME_UNKNOWN);
        if (elements == null) {
            startCalls(mapElements(operation), Function.identity(), results);
        } else {
            startCalls(elements, operation, results);
        }
        return results.getResponse();
    }

    /**
     * As {@link #callForEach}, for reads, whose answers can be far larger than their requests. Reads with different
     * results of {@code classifier} never wait for one another.
     */
    CompletableFuture<?> readEach(
            Function<T, CompletableFuture<?>> operation, Function<T, Object> classifier, ResultCharge charge) {
        List<CompletableFuture<T>> reads = elements == null ? mapElements(Function.identity()) : elements;
        BatchResults results = new BatchResults(size, charge, ErrorCode.OVERLOADED);
        Map<Optional<Object>, List<Integer>> groups = IntStream.range(0, size)
                .boxed()
                // An element that cannot be classified is invalid, or needs a newer schema.
                .collect(Collectors.groupingBy(index -> reads.get(index)
                        .thenApply(classifier)
                        .handle((group, _) -> Optional.ofNullable(group))
                        .join()));
        for (List<Integer> indexes : groups.values()) {
            new ReadWindow(indexes, size, index -> startCall(reads.get(index), operation), results).startReads();
        }
        return results.getResponse();
    }

    private static <E> void startCalls(
            List<CompletableFuture<E>> inputs, Function<E, CompletableFuture<?>> operation, BatchResults results) {
        for (int index = 0; index < inputs.size(); index++) {
            int elementIndex = index;
            startCall(inputs.get(index), operation)
                    .whenComplete((answer, failure) -> results.addResult(elementIndex, answer, failure));
        }
    }

    private static <E> CompletableFuture<?> startCall(
            CompletableFuture<E> input, Function<E, CompletableFuture<?>> operation) {
        return input.isCompletedExceptionally() ? input : operation.apply(input.join());
    }

    private <R> List<CompletableFuture<R>> mapElements(Function<T, R> mapper) {
        return StrictJsonReader.parseBody(
                body, json -> RequestBodies.readBatch(json, arrayName, decoder.andThen(mapper)));
    }
}
