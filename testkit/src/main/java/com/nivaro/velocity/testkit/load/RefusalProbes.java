package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.checker.CallResults;
import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.testkit.history.ViolationKind;
import com.nivaro.velocity.testkit.workload.PaymentsSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes that the cluster may refuse, each with a second request that finds the effects that the refusal rules out. They
 * are derived from the schema, so they reach its added keys and dropped decisions, and they use new cards and merchants.
 */
final class RefusalProbes {
    private final RunContext context;
    private final SchemaDescriptor.Stream stream;
    private final List<Request<?>> writes = new ArrayList<>();
    private final List<Request<?>> inspections = new ArrayList<>();

    RefusalProbes(RunContext context, SchemaDescriptor schema) {
        this.context = context;
        stream = schema.streams().stream()
                .filter(candidate -> candidate.name().equals(PaymentsSchema.STREAM))
                .findFirst()
                .orElseThrow();
        for (SchemaDescriptor.Key key : stream.keys()) {
            if (key.fieldId() != stream.keys().getFirst().fieldId()) {
                addAppendWithEmptyKey(key);
            }
        }
        if (schema.streams().stream().anyMatch(other -> other.name().equals(ExpiredConflictProbe.STREAM))) {
            writes.add(new ExpiredConflictProbe(context));
        }
        if (context.history().getRefunds().getRowCount() > 0) {
            stream.decisions().forEach(this::addDecisionWithoutParameters);
        }
    }

    List<Request<?>> getWrites() {
        return writes;
    }

    /** Returns the requests to send once every write has a definite result. */
    List<Request<?>> getInspections() {
        return inspections;
    }

    private void addAppendWithEmptyKey(SchemaDescriptor.Key key) {
        String id = UUID.randomUUID().toString();
        Event event = Event.withId(id)
                .withTime(System.currentTimeMillis())
                .with(PaymentsSchema.CARD, id)
                .with(PaymentsSchema.MERCHANT, id)
                .with(PaymentsSchema.AMOUNT, 1);
        Event withEmptyKey = context.transactions()
                .getExtraFields()
                .addFields(event, context.transactions().createTransaction(0))
                .with(stream.fields().get(key.fieldId()).name(), "");
        AppendOptions options = AppendOptions.DEFAULTS.withInclude(List.of(key.name()));
        Probe write = new Probe(
                "append of event id=%s with an empty included key %s".formatted(id, key.name()),
                client -> client.appendAsync(PaymentsSchema.STREAM, withEmptyKey, options));
        writes.add(write);
        inspections.add(new Probe(
                "read after the " + write.description,
                client -> client.readEventAsync(PaymentsSchema.STREAM, id, id, ReadOptions.DEFAULTS)
                        .thenApply(result -> {
                            if (result.event() != null) {
                                write.reportViolation(write.results.get().findEffectViolation());
                            }
                            return result;
                        })));
    }

    /** The event does not exist, so a decision that is accepted is declined, and changes nothing. */
    private void addDecisionWithoutParameters(SchemaDescriptor.Decision decision) {
        String id = UUID.randomUUID().toString();
        DecisionRequest request = DecisionRequest.of(decision.name(), id, id).withEventId(id);
        DecisionRequest otherCard = DecisionRequest.of(PaymentsSchema.REFUND, id, "other-" + id)
                .withEventId(id)
                .with(PaymentsSchema.AMOUNT, 1);
        Probe write = new Probe(
                "decision %s with idempotencyKey=%s".formatted(decision.name(), id),
                client -> client.decideAsync(PaymentsSchema.STREAM, request));
        writes.add(write);
        inspections.add(
                new Probe(
                        "refund after the " + write.description,
                        client -> client.decideAsync(PaymentsSchema.STREAM, otherCard)) {
                    @Override
                    void recordFailure(ErrorCode code) {
                        if (code == ErrorCode.IDENTITY_CONFLICT) {
                            write.reportViolation(write.results.get().findBindingViolation());
                        }
                    }
                });
    }

    /** A request for which every error code is acceptable, provided that it keeps its promise. */
    private class Probe extends Request<Object> {
        final String description;
        final AtomicReference<CallResults> results = new AtomicReference<>(CallResults.NONE);
        private final Function<VelocityClient, CompletableFuture<?>> call;

        Probe(String description, Function<VelocityClient, CompletableFuture<?>> call) {
            super(RefusalProbes.this.context);
            this.description = description;
            this.call = call;
        }

        @Override
        CompletableFuture<Object> sendAttempt(VelocityClient client) {
            return call.apply(client).thenApply(Object.class::cast);
        }

        @Override
        void recordAnswer(Object answer, long sentNanos, long receivedNanos) {
            results.updateAndGet(previous -> previous.withAnswer(false));
        }

        @Override
        void recordFailure(ErrorCode code) {
            results.updateAndGet(previous -> previous.withError(code));
        }

        @Override
        boolean isExpectedError(ErrorCode code) {
            return true;
        }

        @Override
        String describeRequest() {
            return description;
        }

        void reportViolation(@Nullable String violation) {
            if (violation != null) {
                context.history()
                        .getViolations()
                        .add(ViolationKind.REFUSED_WRITE_APPLIED, () -> description + " " + violation);
            }
        }
    }
}
