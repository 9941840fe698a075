package com.nivaro.velocity.server.http;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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

    /** Returns an answer or a problem for each element. An unknown stream fails a request without effect as a whole. */
    CompletableFuture<?> callForEach(Function<T, CompletableFuture<?>> operation) {
        List<CompletableFuture<Object>> results = elements == null
                ? startCalls(mapElements(operation), Function.identity())
                : startCalls(elements, operation);
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> combineResults(
                        results.stream().map(CompletableFuture::join).toList()));
    }

    private static <E> List<CompletableFuture<Object>> startCalls(
            List<CompletableFuture<E>> inputs, Function<E, CompletableFuture<?>> operation) {
        List<CompletableFuture<Object>> results = new ArrayList<>(inputs.size());
        for (CompletableFuture<E> input : inputs) {
            CompletableFuture<?> answer = input.isCompletedExceptionally() ? input : operation.apply(input.join());
            results.add(answer.handle(Batch::toElementResult));
        }
        return results;
    }

    private <R> List<CompletableFuture<R>> mapElements(Function<T, R> mapper) {
        return StrictJsonReader.parseBody(
                body, json -> RequestBodies.readBatch(json, arrayName, decoder.andThen(mapper)));
    }

    private static Object toElementResult(@Nullable Object answer, @Nullable Throwable failure) {
        return failure == null ? Objects.requireNonNull(answer) : Problem.fromFailure(failure);
    }

    /** A stream can be created while a batch runs, and a problem for the whole request denies every effect. */
    private static Object combineResults(List<Object> results) {
        Problem unknownStream = null;
        for (Object result : results) {
            if (!(result instanceof Problem problem) || problem.outcomeUnknown()) {
                return Map.of("results", results);
            }
            if (unknownStream == null && problem.code().equals(ErrorCode.UNKNOWN_STREAM.getExternalName())) {
                unknownStream = problem;
            }
        }
        return unknownStream == null ? Map.of("results", results) : unknownStream;
    }
}
