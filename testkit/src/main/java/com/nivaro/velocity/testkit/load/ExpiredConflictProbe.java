package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.Futures;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.testkit.history.ViolationKind;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Repeats an append that was refused as a conflict, after the event that held its id has expired. It stands for a delayed
 * attempt of the refused call, which must never be stored.
 */
public final class ExpiredConflictProbe extends Request<AppendResult> {
    static final String STREAM = "expiring_events";
    private static final Duration RETENTION = Duration.ofHours(1);
    private static final Duration REMAINING_LIFETIME = Duration.ofSeconds(2);

    /** The audit sends the probe if the schema has this stream. */
    public static final String STREAM_DECLARATION =
            "%s: {retention: %ss, fields: {key: string}, primary_key: key}".formatted(STREAM, RETENTION.toSeconds());

    ExpiredConflictProbe(RunContext context) {
        super(context);
    }

    /** Each attempt has a new id, so that it does not depend on how far an earlier one came. */
    @Override
    CompletableFuture<AppendResult> sendAttempt(VelocityClient client) {
        String id = UUID.randomUUID().toString();
        long nowMillis = System.currentTimeMillis();
        Event original =
                createEvent(id, nowMillis - RETENTION.minus(REMAINING_LIFETIME).toMillis());
        Event conflicting = createEvent(id, nowMillis);
        return client.appendAsync(STREAM, original)
                .thenCompose(_ -> client.appendAsync(STREAM, conflicting)
                        .exceptionallyCompose(failure -> isConflict(failure)
                                ? repeatAfterExpiry(client, conflicting)
                                : CompletableFuture.failedFuture(failure)));
    }

    /** An answer without a preceding conflict means that the original had already expired. */
    @Override
    void recordAnswer(AppendResult answer, long sentNanos, long receivedNanos) {}

    /** A clock fault can have left the retention's horizon ahead of the original. */
    @Override
    boolean isExpectedError(ErrorCode code) {
        return code == ErrorCode.IDENTITY_CONFLICT || code == ErrorCode.INVALID_INPUT || super.isExpectedError(code);
    }

    @Override
    String describeRequest() {
        return "conflicting append to stream " + STREAM;
    }

    private CompletableFuture<AppendResult> repeatAfterExpiry(VelocityClient client, Event event) {
        Executor executor = CompletableFuture.delayedExecutor(2 * REMAINING_LIFETIME.toMillis(), TimeUnit.MILLISECONDS);
        return CompletableFuture.completedFuture(event)
                .thenComposeAsync(_ -> client.appendAsync(STREAM, event), executor)
                .thenApply(answer -> {
                    context.history()
                            .getViolations()
                            .add(
                                    ViolationKind.REFUSED_WRITE_APPLIED,
                                    () -> "%s with id=%s was stored after it had ended with identity_conflict"
                                            .formatted(describeRequest(), event.getId()));
                    return answer;
                });
    }

    private static boolean isConflict(Throwable failure) {
        return Futures.unwrapFailure(failure) instanceof VelocityException refusal
                && refusal.getCode() == ErrorCode.IDENTITY_CONFLICT;
    }

    private static Event createEvent(String id, long timeMillis) {
        return Event.withId(id).withTime(timeMillis).with("key", id);
    }
}
