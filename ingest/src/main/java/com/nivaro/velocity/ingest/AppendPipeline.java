package com.nivaro.velocity.ingest;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a bounded window of appends in flight, retries each until its outcome is definite, and completes them in input
 * order, so that the completed inputs are always a prefix. Confined to one thread, which polls the futures: the client's
 * I/O thread runs no handler.
 *
 * @param <T> identifies an input to the rejection handler
 */
public final class AppendPipeline<T> {
    public static final int MAX_PENDING_COUNT = 16_384;
    public static final long MAX_PENDING_BYTES = 64L << 20;

    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** How the client and the nodes refuse the decision that every input shares, or its parameters, which none has. */
    private static final Pattern DECISION_MISMATCH = Pattern.compile(
            "decision must be \\S+: it is the required_decision|decision \\S+ does not have target|parameter \\S+ is required");

    private static final String MISSING_TIME_PREFIX = "time is required";
    private static final String LATE_EVENT_PREFIX = "time is before the current window";

    private final Function<Event, CompletableFuture<AppendResult>> appender;
    private final BiConsumer<T, VelocityException> rejectionHandler;
    private final RetryPolicy retries;
    private final ArrayDeque<PendingAppend<T>> window = new ArrayDeque<>();
    private long pendingBytes;
    private long appliedCount;
    private long duplicateCount;
    private long declinedCount;
    private long rejectedCount;
    private long retryCount;
    private @Nullable String missingTimeRemedy;
    private Predicate<T> stopsIfLate = _ -> false;
    private Function<T, String> lateSourceFormatter = String::valueOf;
    private BiPredicate<T, VelocityException> conflictDeferrer = (_, _) -> false;

    private enum Outcome {
        APPLIED,
        DUPLICATE,
        DECLINED
    }

    private static final class PendingAppend<T> {
        final T source;
        final int byteCount;
        final @Nullable Event event;
        CompletableFuture<Outcome> result;
        boolean hadUnknownOutcome;

        PendingAppend(T source, int byteCount, @Nullable Event event, CompletableFuture<Outcome> result) {
            this.source = source;
            this.byteCount = byteCount;
            this.event = event;
            this.result = result;
        }
    }

    public AppendPipeline(
            Function<Event, CompletableFuture<AppendResult>> appender,
            BiConsumer<T, VelocityException> rejectionHandler,
            Consumer<String> log) {
        this.appender = appender;
        this.rejectionHandler = rejectionHandler;
        retries = new RetryPolicy(log);
    }

    /** Declares that no input can have a time, so that a stream that requires one is a failure and not a rejection. */
    public void setMissingTimeRemedy(String remedy) {
        missingTimeRemedy = remedy;
    }

    /** {@code deferrer} returns true for an identity conflict that is no outcome yet, because its input is added again. */
    public void setConflictDeferrer(BiPredicate<T, VelocityException> deferrer) {
        conflictDeferrer = deferrer;
    }

    /** Makes a delayed input that is too late for its decision a failure and not a rejection, since an outage can cause that. */
    public void stopAtLateEvents(Predicate<T> isDelayed, Function<T, String> sourceFormatter) {
        stopsIfLate = isDelayed;
        lateSourceFormatter = sourceFormatter;
    }

    /** Returns whether the caller must stop reading input. It may still add the batch that it has read. */
    public boolean isFull() {
        return window.size() >= MAX_PENDING_COUNT || pendingBytes >= MAX_PENDING_BYTES;
    }

    /** Appends the event of {@code parser}, or rejects the input if that throws {@link VelocityException}. */
    public void addInput(T source, int byteCount, Supplier<Event> parser) {
        Event event = null;
        CompletableFuture<Outcome> result;
        try {
            event = parser.get();
            result = startAppend(event);
        } catch (VelocityException rejection) {
            result = CompletableFuture.failedFuture(rejection);
        }
        window.add(new PendingAppend<>(source, byteCount, event, result));
        pendingBytes += byteCount;
    }

    /**
     * Completes the inputs that have a definite outcome, up to the first that has none. Never blocks.
     *
     * @throws VelocityException if a refusal is not caused by the input, such as a revoked credential
     */
    public void processOutcomes() {
        for (PendingAppend<T> first = window.peek(); first != null && first.result.isDone(); first = window.peek()) {
            VelocityException failure = findFailure(first);
            if (failure == null) {
                countResult(first.result.resultNow());
            } else if (failure.isRetryable()) {
                retryFailedAppends(failure);
                return;
            } else if (failure.getCode() != ErrorCode.IDENTITY_CONFLICT
                    || !conflictDeferrer.test(first.source, failure)) {
                rejectInput(first, failure);
            }
            pendingBytes -= window.remove().byteCount;
        }
    }

    /** Sleeps for a millisecond, and then processes the outcomes that have arrived. */
    public void waitForOutcomes() {
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        processOutcomes();
    }

    public int getPendingCount() {
        return window.size();
    }

    public long getPendingBytes() {
        return pendingBytes;
    }

    public long getRetryCount() {
        return retryCount;
    }

    public IngestCounts getCounts() {
        return new IngestCounts(appliedCount, duplicateCount, declinedCount, rejectedCount);
    }

    /** Discards the aggregates, which can be far larger than the input. */
    private CompletableFuture<Outcome> startAppend(Event event) {
        return appender.apply(event)
                .thenApply(result -> result.isDuplicate()
                        ? Outcome.DUPLICATE
                        : result.isDeclined() ? Outcome.DECLINED : Outcome.APPLIED);
    }

    private void countResult(Outcome outcome) {
        switch (outcome) {
            case APPLIED -> appliedCount++;
            case DUPLICATE -> duplicateCount++;
            case DECLINED -> declinedCount++;
        }
    }

    private void rejectInput(PendingAppend<T> append, VelocityException failure) {
        ErrorCode code = failure.getCode();
        if (code != ErrorCode.INVALID_INPUT
                && code != ErrorCode.TOO_LARGE
                && code != ErrorCode.ERASED
                && !code.excludesEveryAttempt()) {
            throw failure;
        }
        if (stopsIfLate.test(append.source)
                && String.valueOf(failure.getMessage()).startsWith(LATE_EVENT_PREFIX)) {
            throw new VelocityException(
                    code,
                    ("%s: %s. To reject late events, add --reject-late. An administrator can then store them with"
                                    + " `velocity import --decision NAME --recorded-outcomes`")
                            .formatted(lateSourceFormatter.apply(append.source), failure.getMessage()));
        }
        // The parser's own rejections start with the name of a field, which can be any.
        String remedy = code == ErrorCode.INVALID_INPUT && append.event != null
                ? findCommonRemedy(String.valueOf(failure.getMessage()))
                : null;
        if (remedy != null) {
            throw new VelocityException(
                    code,
                    "%s; this concerns every event, so %s, and run the command again"
                            .formatted(failure.getMessage(), remedy));
        }
        // Only a conflict or a rejection proves that an earlier attempt was not applied (docs/develop/guarantees.md).
        rejectionHandler.accept(
                append.source,
                append.hadUnknownOutcome && !code.excludesEveryAttempt()
                        ? new VelocityException(
                                code, failure.getMessage() + "; an earlier attempt may have been applied")
                        : failure);
        rejectedCount++;
    }

    /** Returns null unless the refusal with {@code message} concerns every input. */
    private @Nullable String findCommonRemedy(String message) {
        if (DECISION_MISMATCH.matcher(message).lookingAt()) {
            return "correct --decision or the schema";
        }
        return message.startsWith(MISSING_TIME_PREFIX) ? missingTimeRemedy : null;
    }

    private void retryFailedAppends(VelocityException firstFailure) {
        if (!retries.isRetryDue()) {
            return;
        }
        retries.recordFailure(firstFailure);
        for (PendingAppend<T> append : window) {
            VelocityException failure = findFailure(append);
            if (failure != null && failure.isRetryable() && append.event != null) {
                append.hadUnknownOutcome |= failure.isOutcomeUnknown();
                append.result = startAppend(append.event);
                retryCount++;
            }
        }
    }

    private static @Nullable VelocityException findFailure(PendingAppend<?> append) {
        if (!append.result.isCompletedExceptionally()) {
            return null;
        }
        Throwable failure = append.result.exceptionNow();
        if (failure instanceof VelocityException refusal) {
            return refusal;
        }
        throw new IllegalStateException("an append failed with " + failure, failure);
    }
}
