package com.nivaro.velocity.server.warmup;

import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.DecisionTarget;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.protocol.CompositeKeys;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Sends a mix of valid requests for one stream of any schema. Confined to one thread. */
final class SyntheticRequests {
    private static final int PRIMARY_VALUE_COUNT = 1_000_000;
    private static final int OTHER_VALUE_COUNT = 50_000;
    private static final int MAX_NUMBER = 20_000;
    private static final int MAX_DELAY_MILLIS = 300;
    private static final int MAX_REMAINING_WINDOW_MILLIS = 1500;
    private static final long MAX_STALENESS_MILLIS = 500;

    /** Enough for most of them to be in a checkpoint, so that their retries and decisions read the disk. */
    private static final int KEPT_EVENT_COUNT = 2048;

    /** {@code values} has the text of each string field, by its id. */
    private record SentEvent(Event event, List<String> values, AppendOptions options) {}

    private record AnsweredEvent(SentEvent sent, AppendResult result) {}

    private final StreamDefinition stream;
    private final List<KeyDefinition> readableKeys;
    private final List<DecisionDefinition> decisions;
    private final List<DecisionDefinition> guards;
    private final long[] lifetimesMillis;
    private final SplittableRandom random = new SplittableRandom();
    private final AtomicReferenceArray<@Nullable AnsweredEvent> keptEvents =
            new AtomicReferenceArray<>(KEPT_EVENT_COUNT);
    private volatile @Nullable AnsweredEvent latestEvent;

    SyntheticRequests(StreamDefinition stream) {
        this.stream = stream;
        readableKeys = stream.keys().stream()
                .filter(key -> key.index() == 0 || !key.aggregates().isEmpty())
                .toList();
        guards = stream.decisions().stream()
                .filter(decision -> decision.target() == DecisionTarget.APPEND)
                .toList();
        decisions = stream.decisions().stream()
                .filter(decision -> !guards.contains(decision))
                .toList();
        LongStream windowLengths = stream.keys().stream()
                .flatMap(key -> key.aggregates().stream())
                .map(AggregateDefinition::window)
                .filter(window -> window instanceof TimeWindow.Sliding)
                .mapToLong(TimeWindow::getTypicalLengthMillis);
        lifetimesMillis = LongStream.concat(windowLengths, LongStream.of(stream.retentionMillis()))
                .filter(millis -> millis > 0)
                .distinct()
                .toArray();
    }

    /** The shares are roughly those of a card network, because the JIT lays code out by them. */
    CompletableFuture<?> sendRequest(VelocityClient client) {
        int percentile = random.nextInt(100);
        AnsweredEvent earlier = random.nextBoolean() ? latestEvent : keptEvents.get(random.nextInt(KEPT_EVENT_COUNT));
        if (earlier == null || percentile < 76) {
            return sendAppend(client, createEvent());
        }
        if (percentile < 77) {
            return sendAppend(client, earlier.sent());
        }
        if (percentile < 78) {
            return client.readEventAsync(
                    stream.name(),
                    getKeyValue(stream.getPrimaryKey(), earlier),
                    earlier.sent().event().getId(),
                    ReadOptions.DEFAULTS);
        }
        if (percentile < 80 && !decisions.isEmpty()) {
            return client.decideAsync(stream.name(), createDecision(earlier));
        }
        return sendRead(client, earlier);
    }

    private CompletableFuture<?> sendAppend(VelocityClient client, SentEvent sent) {
        int index = random.nextInt(16 * KEPT_EVENT_COUNT);
        return client.appendAsync(stream.name(), sent.event(), sent.options()).thenAccept(result -> {
            latestEvent = new AnsweredEvent(sent, result);
            if (index < KEPT_EVENT_COUNT) {
                keptEvents.set(index, latestEvent);
            }
        });
    }

    private CompletableFuture<?> sendRead(VelocityClient client, AnsweredEvent earlier) {
        KeyDefinition key = random.nextInt(4) > 0 ? stream.getPrimaryKey() : chooseElement(readableKeys);
        ReadOptions options = switch (random.nextInt(3)) {
            case 0 -> ReadOptions.DEFAULTS;
            case 1 -> ReadOptions.DEFAULTS.withMaxStalenessMillis(MAX_STALENESS_MILLIS);
            default ->
                ReadOptions.DEFAULTS
                        .withMaxStalenessMillis(MAX_STALENESS_MILLIS)
                        .withMinPosition(earlier.result().getToken());
        };
        return client.readAsync(stream.name(), key.name(), getKeyValue(key, earlier), options);
    }

    private SentEvent createEvent() {
        DecisionDefinition guard = chooseGuard();
        // A guard refuses an event that is older than its windows.
        long ageMillis = guard == null ? chooseAgeMillis() : 0;
        Event event = Event.withId(createId()).withTime(System.currentTimeMillis() - ageMillis);
        List<String> values = stream.fields().stream().map(this::createText).toList();
        for (FieldDefinition field : stream.fields()) {
            if (!field.mutable() && (field.required() || random.nextInt(8) > 0)) {
                event = switch (field.type()) {
                    case STRING -> event.with(field.name(), values.get(field.id()));
                    case BOOL -> event.with(field.name(), random.nextBoolean());
                    case INT, TIMESTAMP -> event.with(field.name(), createNumber(field));
                };
            }
        }
        AppendOptions options = stream.featureSets().isEmpty() || random.nextInt(16) == 0
                ? AppendOptions.DEFAULTS.withExcludeCurrent(random.nextInt(16) == 0)
                : AppendOptions.DEFAULTS.withFeatureSet(
                        chooseElement(stream.featureSets()).name());
        return new SentEvent(guard == null ? event : addGuard(event, guard), values, options);
    }

    private @Nullable DecisionDefinition chooseGuard() {
        if (stream.requiredDecisionIndex() != StreamDefinition.NO_DECISION) {
            return stream.decisions().get(stream.requiredDecisionIndex());
        }
        return guards.isEmpty() || random.nextInt(3) == 0 ? null : chooseElement(guards);
    }

    private Event addGuard(Event event, DecisionDefinition guard) {
        Event guarded = event.withDecision(guard.name());
        for (FieldDefinition parameter : guard.parameters()) {
            guarded = switch (parameter.type()) {
                case STRING -> guarded.withParameter(parameter.name(), createText(parameter));
                case BOOL -> guarded.withParameter(parameter.name(), random.nextBoolean());
                case INT, TIMESTAMP -> guarded.withParameter(parameter.name(), createNumber(parameter));
            };
        }
        return guarded;
    }

    private DecisionRequest createDecision(AnsweredEvent earlier) {
        DecisionDefinition decision = chooseElement(decisions);
        DecisionRequest request = DecisionRequest.of(
                decision.name(), createId(), getKeyValue(stream.keys().get(decision.keyIndex()), earlier));
        if (decision.target() == DecisionTarget.EVENT) {
            request = request.withEventId(earlier.sent().event().getId());
        }
        for (FieldDefinition parameter : decision.parameters()) {
            request = switch (parameter.type()) {
                case STRING -> request.with(parameter.name(), createText(parameter));
                case BOOL -> request.with(parameter.name(), random.nextBoolean());
                case INT, TIMESTAMP -> request.with(parameter.name(), createNumber(parameter));
            };
        }
        return request;
    }

    /** A third of the events are about to leave a window or the retention, so that expiry runs too. */
    private long chooseAgeMillis() {
        if (lifetimesMillis.length == 0 || random.nextInt(3) > 0) {
            return random.nextInt(MAX_DELAY_MILLIS);
        }
        long lengthMillis = lifetimesMillis[random.nextInt(lifetimesMillis.length)];
        return Math.max(0, lengthMillis - random.nextInt(MAX_REMAINING_WINDOW_MILLIS));
    }

    private String createId() {
        return random.nextInt(16) > 0
                ? new UUID(random.nextLong(), random.nextLong()).toString()
                : formatText(random.nextLong(Long.MAX_VALUE));
    }

    /** A few values are frequent, and most are rare. */
    private String createText(FieldDefinition field) {
        int valueCount = field.equals(stream.getPrimaryKey().field()) ? PRIMARY_VALUE_COUNT : OTHER_VALUE_COUNT;
        return formatText((long) (valueCount * Math.pow(random.nextDouble(), 4)));
    }

    /** Uses each encoding of {@code PackedText}, and several lengths. */
    private static String formatText(long number) {
        return switch ((int) (number % 4)) {
            case 0 -> new UUID(number, number).toString();
            case 1 -> Long.toString(4_000_000_000_000_000L + number % 1_000_000_000_000_000L);
            case 2 -> "value-" + number;
            default -> "v" + Long.toString(number, Character.MAX_RADIX);
        };
    }

    private long createNumber(FieldDefinition field) {
        return Math.clamp((long) (MAX_NUMBER * Math.pow(random.nextDouble(), 2)), field.min(), field.max());
    }

    private static String getKeyValue(KeyDefinition key, AnsweredEvent earlier) {
        String[] values = key.fields().stream()
                .map(field -> earlier.sent().values().get(field.id()))
                .toArray(String[]::new);
        return values.length == 1 ? values[0] : CompositeKeys.joinValues(values);
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
