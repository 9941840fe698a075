package com.nivaro.velocity.server.http;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.ClockLabels;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.Futures;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.protocol.ClockDifferences;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.ClockFrames;
import com.nivaro.velocity.server.network.CallerClocks;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * What follows from the {@value #HEADER} header of one request.
 *
 * @param differenceMillis see {@link ClockDifferences}
 * @param callerMillis the header's value, or {@link ClockFrames#NO_MILLIS}
 */
record ClockCheck(long differenceMillis, long callerMillis) {
    static final String HEADER = "Velocity-Time";

    static final ClockCheck UNCHECKED = new ClockCheck(0, ClockFrames.NO_MILLIS);

    private static final Pattern MILLIS = Pattern.compile("[0-9]{13}");

    /** {@code headNanos} is the earliest instant at which the request's head can have reached this node. */
    static ClockCheck readHeader(HttpHeaders headers, RequestTarget target, long headNanos, CallerClocks clocks) {
        String value = headers.get(HEADER);
        if (value == null) {
            return UNCHECKED;
        }
        if (!MILLIS.matcher(value).matches()) {
            throw StrictJsonReader.createInputError(
                    "header '%s' must be the caller's current time in epoch milliseconds, such as 1767225600000"
                            .formatted(HEADER));
        }
        // A request can wait in its sender or in a proxy, but nobody expects an answer to one that is older than its
        // timeout.
        long earliestNanos =
                headNanos - target.getTimeout(ApiHandler.DEFAULT_TIMEOUT_MILLIS).toNanos();
        long callerMillis = Long.parseLong(value);
        return new ClockCheck(
                clocks.measureDifference(callerMillis, earliestNanos, MonotonicClock.nanoTime()), callerMillis);
    }

    boolean hasDifference() {
        return differenceMillis != 0;
    }

    VelocityException createRefusal() {
        return ClockDifferences.createRefusal(differenceMillis);
    }

    ReadOptions limitStaleness(ReadOptions options) {
        return hasDifference()
                ? options.withMaxStalenessMillis(
                        ClockDifferences.limitStaleness(options.maxStalenessMillis(), differenceMillis))
                : options;
    }

    <T> CompletableFuture<T> labelAnswer(CompletableFuture<T> call) {
        return hasDifference() ? call.thenApply(answer -> ClockLabels.labelAnswer(answer, differenceMillis)) : call;
    }

    /** Like {@link #labelAnswer}, and makes a refusal of the time of {@code event} retryable if cluster time may be wrong. */
    CompletableFuture<AppendResult> labelAppend(Event event, CompletableFuture<AppendResult> call) {
        if (callerMillis == ClockFrames.NO_MILLIS) {
            return call;
        }
        return labelAnswer(call)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        Futures.unwrapFailure(failure) instanceof VelocityException refusal
                                ? translateRefusal(refusal, event)
                                : failure));
    }

    private VelocityException translateRefusal(VelocityException refusal, Event event) {
        return ClockDifferences.translateRefusal(
                refusal,
                hasDifference() ? differenceMillis : ClockLabels.inferDifference(refusal, event, callerMillis));
    }
}
