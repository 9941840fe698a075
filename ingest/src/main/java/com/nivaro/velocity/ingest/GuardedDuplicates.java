package com.nivaro.velocity.ingest;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.Futures;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Recognizes an unguarded event that is already stored with a guard. The decision is part of an append's payload, so the
 * cluster answers with a conflict, and with a duplicate only if the append names that decision again.
 */
public final class GuardedDuplicates {
    /** The refusals after which the conflict stands: the stored event differs, or an append cannot name the decision. */
    private static final Set<ErrorCode> MISMATCH_CODES = Set.of(
            ErrorCode.IDENTITY_CONFLICT,
            ErrorCode.INVALID_INPUT,
            ErrorCode.TOO_LARGE,
            ErrorCode.UNKNOWN_DECISION,
            ErrorCode.RESTORE_NOT_ACCEPTED);

    /** How a node refuses every guarded append, but no plain one, for as long as a clock is wrong. */
    private static final Pattern CLOCK_REFUSAL = Pattern.compile("the caller's clock |the zones' clocks ");

    private GuardedDuplicates() {}

    /** Appends an event of {@code format}. After a conflict, {@code appender} is also called on the client's I/O thread. */
    public static CompletableFuture<AppendResult> appendEvent(
            Function<Event, CompletableFuture<AppendResult>> appender, EventFormat format, Event event) {
        CompletableFuture<AppendResult> result = appender.apply(event);
        List<String> decisions = format.getCandidateGuards();
        return decisions.isEmpty()
                ? result
                : result.exceptionallyCompose(failure -> hasCode(failure, Set.of(ErrorCode.IDENTITY_CONFLICT))
                        ? repeatWithGuards(appender, event, decisions, failure)
                        : CompletableFuture.failedFuture(failure));
    }

    private static CompletableFuture<AppendResult> repeatWithGuards(
            Function<Event, CompletableFuture<AppendResult>> appender,
            Event event,
            List<String> decisions,
            Throwable conflict) {
        if (decisions.isEmpty()) {
            return CompletableFuture.failedFuture(conflict);
        }
        return appender.apply(event.withDecision(decisions.getFirst()))
                .exceptionallyCompose(failure -> hasCode(failure, MISMATCH_CODES)
                        ? repeatWithGuards(appender, event, decisions.subList(1, decisions.size()), conflict)
                        : CompletableFuture.failedFuture(replaceClockRefusal(failure, conflict)));
    }

    /** Waiting for the clocks would stop all later inputs, so the conflict stands. */
    private static Throwable replaceClockRefusal(Throwable failure, Throwable conflict) {
        String message = String.valueOf(Futures.unwrapFailure(failure).getMessage());
        return hasCode(failure, Set.of(ErrorCode.NO_QUORUM))
                        && CLOCK_REFUSAL.matcher(message).find()
                ? new VelocityException(
                        ErrorCode.IDENTITY_CONFLICT,
                        "%s; it may differ only by its guard, which cannot be checked: %s"
                                .formatted(Futures.unwrapFailure(conflict).getMessage(), message))
                : failure;
    }

    private static boolean hasCode(Throwable failure, Set<ErrorCode> codes) {
        return Futures.unwrapFailure(failure) instanceof VelocityException refusal && codes.contains(refusal.getCode());
    }
}
