package com.nivaro.velocity.server.http;

import com.nivaro.velocity.protocol.ErrorCode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Collects the answer or problem of each element of a batch, for as long as the node's budget holds them. Thread-safe. */
final class BatchResults {
    private final CompletableFuture<Object> response = new CompletableFuture<>();
    private final ResultCharge charge;
    private final ErrorCode exhaustionCode;
    private final @Nullable Object[] results;
    private int remainingCount;

    /** {@code exhaustionCode} is the code of the whole request if the answers exceed the budget. */
    BatchResults(int size, ResultCharge charge, ErrorCode exhaustionCode) {
        this.charge = charge;
        this.exhaustionCode = exhaustionCode;
        results = new Object[size];
        remainingCount = size;
        if (size == 0) {
            response.complete(combineResults(List.of()));
        }
    }

    CompletableFuture<Object> getResponse() {
        return response;
    }

    /** Returns the estimated size of the result. */
    synchronized long addResult(int index, @Nullable Object answer, @Nullable Throwable failure) {
        if (response.isDone()) {
            return 0;
        }
        Object result = failure == null ? Objects.requireNonNull(answer) : Problem.fromFailure(failure);
        long byteCount = ResultCharge.estimateBytes(result);
        results[index] = result;
        if (!charge.tryAddBytes(byteCount)) {
            Arrays.fill(results, null);
            response.complete(charge.describeRefusal(exhaustionCode));
        } else if (--remainingCount == 0) {
            response.complete(combineResults(
                    Arrays.stream(results).map(Objects::requireNonNull).toList()));
        }
        return byteCount;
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
