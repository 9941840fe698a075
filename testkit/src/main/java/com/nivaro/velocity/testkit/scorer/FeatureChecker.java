package com.nivaro.velocity.testkit.scorer;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.ReadResult;
import com.nivaro.velocity.testkit.history.EventTable;
import com.nivaro.velocity.testkit.history.History;
import com.nivaro.velocity.testkit.history.ViolationKind;
import com.nivaro.velocity.testkit.history.ViolationLog;
import com.nivaro.velocity.testkit.workload.KeySpace;
import com.nivaro.velocity.testkit.workload.PaymentsSchema;
import com.nivaro.velocity.testkit.workload.Transaction;
import com.nivaro.velocity.testkit.workload.TransactionSource;
import com.nivaro.velocity.testkit.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps answers on verified keys during the traffic, and afterwards compares them with the model. Recording is thread-safe. */
public final class FeatureChecker {
    /** One in this many answers on a burst card is kept. */
    private static final int BURST_SAMPLING_STRIDE = 31;
    /** The model reads all events of a key for each answer, so a key with many events gets fewer answers checked. */
    private static final int MAX_EVENT_READS_PER_KEY = 100_000;

    private static final int MIN_ANSWERS_PER_KEY = 3;

    /** The 5 minutes for which a retry gets its primary and local keys, less a margin for the nodes' clocks. */
    private static final long RETRY_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(290);

    /**
     * What was checked. An answer is the features of one key.
     *
     * @param boundedCount answers that so many events overlapped that they were checked only against bounds
     * @param missingCount keys that a kept call has a value for, but got no features of
     * @param verdictCount outcomes of the guard
     * @param secondaryKeys null unless the calls name a feature set
     */
    public record Counts(
            long exactCount,
            long boundedCount,
            long missingCount,
            long verdictCount,
            FeatureFreshness.@Nullable Summary secondaryKeys) {}

    private record AppendAnswer(int row, AppendResult result, long sentNanos, long receivedNanos) {}

    private record KeyValue(String keyName, List<Object> value) {}

    /** {@code call} is null for a read. */
    private record Check(KeyAnswer answer, @Nullable AppendAnswer call) {}

    private final Workload workload;
    private final KeySpace keys;
    private final TransactionSource transactions;
    private final EventTable events;
    private final ViolationLog violations;
    private final ScorerCall scorerCall;
    private final ScorerModel model;
    private final FeatureFreshness freshness;
    private final Queue<AppendAnswer> appends = new ConcurrentLinkedQueue<>();
    private final Map<KeyValue, List<Check>> checksByKey = new HashMap<>();
    private final LongAdder exactCount = new LongAdder();
    private final LongAdder boundedCount = new LongAdder();
    private final LongAdder verdictCount = new LongAdder();

    public FeatureChecker(
            Workload workload, KeySpace keys, TransactionSource transactions, History history, ScorerCall scorerCall) {
        this.workload = workload;
        this.keys = keys;
        this.transactions = transactions;
        events = history.getEvents();
        violations = history.getViolations();
        this.scorerCall = scorerCall;
        model = scorerCall.getModel();
        freshness = new FeatureFreshness(workload, keys, model);
    }

    /** Records the answer to any call, whether or not it is verified. */
    public void recordFreshness(Transaction transaction, AppendResult result, long sentNanos) {
        if (scorerCall.usesFeatureSet()) {
            freshness.recordAnswer(transaction, result, sentNanos);
        }
    }

    /** Records the answer to the {@link ScorerCall} of the event in {@code row}. Other cards' calls check the hot merchants. */
    public void recordAppend(int row, AppendResult result, long sentNanos, long receivedNanos) {
        int card = events.getCard(row);
        boolean isKept = keys.isBurstCard(card)
                ? row % BURST_SAMPLING_STRIDE == 0
                : keys.isVerifiedCard(card) || events.getMerchant(row) >= workload.hotMerchantCount();
        if (isKept) {
            appends.add(new AppendAnswer(row, result, sentNanos, receivedNanos));
        }
    }

    /** Records a read of a verified card, or of a verified merchant with its sources. */
    public void recordRead(String keyName, int key, ReadResult result) {
        Map<Integer, Long> offsets = keyName.equals(PaymentsSchema.MERCHANT)
                ? result.sources()
                : Map.of(result.position().partition(), result.position().offset());
        // The value of a local key starts with the account.
        ModelEvent anyEvent = new ModelEvent(
                new ScorerFields(ScorerFields.findAccount(workload, key), key, key, 0, 0, "", 0), false, 0, 0, 0, 0);
        addCheck(
                new KeyValue(
                        keyName,
                        Objects.requireNonNull(model.getKeys().get(keyName)).findValue(anyEvent)),
                new Check(new KeyAnswer(keyName, result.aggregates().toMap(), result.asOf(), offsets, null), null));
    }

    /** Runs once, after the outcomes are resolved. Without that there is no exact model, and the run has failed anyway. */
    public Counts checkFeatures() {
        if (events.streamRows().parallel().anyMatch(events::isUnresolved)) {
            return new Counts(0, 0, 0, 0, null);
        }
        long missingCount = appends.stream().mapToLong(this::addChecks).sum();
        Map<KeyValue, List<ModelEvent>> eventsByKey = events.streamRows()
                .parallel()
                .filter(events::isAcknowledged)
                .mapToObj(this::createEvent)
                .<Map.Entry<KeyValue, ModelEvent>>mapMulti((event, entries) -> listVerifiedKeys(event).stream()
                        .filter(checksByKey::containsKey)
                        .forEach(key -> entries.accept(Map.entry(key, event))))
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
        List.copyOf(checksByKey.entrySet()).parallelStream()
                .forEach(entry -> checkKey(
                        entry.getKey(), entry.getValue(), eventsByKey.getOrDefault(entry.getKey(), List.of())));
        return new Counts(
                exactCount.sum(),
                boundedCount.sum(),
                missingCount,
                verdictCount.sum(),
                scorerCall.usesFeatureSet() ? freshness.summarizeAnswers() : null);
    }

    /** Returns the number of verified keys that the call got no answer for. */
    private long addChecks(AppendAnswer call) {
        Map<String, KeyAnswer> answersByKeyName =
                scorerCall.listAnswers(call.result, call.sentNanos, call.receivedNanos).stream()
                        .collect(Collectors.toMap(KeyAnswer::keyName, Function.identity()));
        long missingCount = 0;
        for (KeyValue key : listVerifiedKeys(createEvent(call.row))) {
            KeyAnswer answer = answersByKeyName.get(key.keyName);
            if (answer == null) {
                missingCount++;
                checkMissingKey(key, call);
            } else {
                addCheck(key, new Check(answer, call));
            }
        }
        return missingCount;
    }

    /** The events of a preload have no feature set, and their instants are a month earlier. */
    private void checkMissingKey(KeyValue key, AppendAnswer call) {
        if (scorerCall.usesFeatureSet()
                && !model.isSecondaryKey(key.keyName)
                && call.receivedNanos - events.getSentNanos(call.row) < RETRY_PERIOD_NANOS) {
            violations.add(
                    ViolationKind.WRONG_FEATURE,
                    () -> "%s is missing in the answer to %s".formatted(key, events.describeWrite(call.row)));
        }
    }

    private synchronized void addCheck(KeyValue key, Check check) {
        checksByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(check);
    }

    /** Every key but the merchant is verified together with the card. */
    private List<KeyValue> listVerifiedKeys(ModelEvent event) {
        List<KeyValue> verifiedKeys = new ArrayList<>();
        model.getKeys().forEach((name, key) -> {
            boolean isVerified = name.equals(PaymentsSchema.MERCHANT)
                    ? keys.isVerifiedMerchant(event.fields().merchant())
                    : keys.isVerifiedCard(event.fields().card());
            List<Object> value = isVerified ? key.findValue(event) : List.of();
            if (!value.isEmpty()) {
                verifiedKeys.add(new KeyValue(name, value));
            }
        });
        return verifiedKeys;
    }

    private ModelEvent createEvent(int row) {
        ScorerFields fields = ScorerFields.createFields(
                workload, keys, transactions.createTransaction(events.getEventIndex(row)), events.getTimeMillis(row));
        return new ModelEvent(
                fields,
                events.isDeclined(row),
                events.getPartition(row),
                events.getOffset(row),
                events.getSentNanos(row),
                events.getAcknowledgedNanos(row));
    }

    private void checkKey(KeyValue key, List<Check> checks, List<ModelEvent> unsortedEvents) {
        List<ModelEvent> keyEvents =
                unsortedEvents.stream().sorted(ModelEvent.TIME_ORDER).toList();
        Map<String, FeatureDefinition> features =
                Objects.requireNonNull(model.getKeys().get(key.keyName)).features();
        int maxCount = Math.max(MIN_ANSWERS_PER_KEY, MAX_EVENT_READS_PER_KEY / Math.max(1, keyEvents.size()));
        // Calls and reads are sampled separately, since only a read of a hot key names its offsets.
        checks.stream().collect(Collectors.partitioningBy(check -> check.call == null)).values().stream()
                .flatMap(group -> sampleChecks(group, maxCount))
                .toList()
                .parallelStream()
                .forEach(check -> {
                    AnswerComparison comparison = new AnswerComparison(features, check.answer, keyEvents);
                    (comparison.isExact() ? exactCount : boundedCount).increment();
                    comparison
                            .findViolation()
                            .ifPresent(violation -> violations.add(
                                    ViolationKind.WRONG_FEATURE,
                                    () -> "%s at as_of=%s in the answer to %s has %s"
                                            .formatted(
                                                    key,
                                                    check.answer.asOfMillis(),
                                                    check.call == null
                                                            ? "a read"
                                                            : events.describeWrite(check.call.row),
                                                    violation)));
                    if (check.call != null && key.keyName.equals(model.getPrimaryKeyName())) {
                        checkVerdict(check.call, keyEvents);
                    }
                });
    }

    /** Returns evenly spaced checks, of which one is the last. */
    private static Stream<Check> sampleChecks(List<Check> checks, int maxCount) {
        int count = Math.min(checks.size(), maxCount);
        return IntStream.rangeClosed(1, count)
                .mapToObj(index -> checks.get((int) ((long) index * checks.size() / count) - 1));
    }

    private void checkVerdict(AppendAnswer call, List<ModelEvent> keyEvents) {
        DecisionResult decision = call.result.decision();
        if (decision == null) {
            return;
        }
        ModelEvent event = createEvent(call.row);
        List<ModelEvent> earlierEvents = keyEvents.stream()
                .filter(other -> other.offset() < event.offset())
                .toList();
        verdictCount.increment();
        if (decision.approved()
                != model.isApproved(new ScorerModel.GuardInput(event, earlierEvents, decision.time()))) {
            violations.add(
                    decision.approved() ? ViolationKind.UNJUSTIFIED_APPROVAL : ViolationKind.UNJUSTIFIED_DECLINE,
                    () -> "%s had %s".formatted(events.describeWrite(call.row), decision));
        }
    }
}
