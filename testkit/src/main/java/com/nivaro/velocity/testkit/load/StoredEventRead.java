package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.client.EventResult;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.testkit.history.StoredEvent;
import com.nivaro.velocity.testkit.workload.PaymentsSchema;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A default-mode read of one stored event. Its absence is not recorded if it may have expired. */
final class StoredEventRead extends Request<EventResult> {
    private final String cardNumber;
    private final long eventIndex;
    private final String eventId;
    private final Consumer<@Nullable StoredEvent> recorder;

    StoredEventRead(RunContext context, long eventIndex, Consumer<@Nullable StoredEvent> recorder) {
        super(context);
        this.cardNumber = context.formatPrimaryKey(
                context.transactions().createTransaction(eventIndex).card());
        this.eventId = context.keys().getEventId(eventIndex);
        this.eventIndex = eventIndex;
        this.recorder = recorder;
    }

    @Override
    CompletableFuture<EventResult> sendAttempt(VelocityClient client) {
        return client.readEventAsync(PaymentsSchema.STREAM, cardNumber, eventId, ReadOptions.DEFAULTS);
    }

    @Override
    void recordAnswer(EventResult result, long sentNanos, long receivedNanos) {
        if (result.event() != null || context.retention().isRetained(eventIndex, result.asOf())) {
            recorder.accept(PaymentsSchema.toStoredEvent(result));
        }
    }

    @Override
    String describeRequest() {
        return "read of event id=%s card=%s".formatted(eventId, cardNumber);
    }
}
