package com.nivaro.velocity.processor.change;

import com.nivaro.velocity.processor.aggregate.Column;
import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.WindowShortenings;
import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.FeatureSetDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.HashAggregates;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.SchemaRisk;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** States what the next version of a schema does to answers, requests and stored data, and which of that is harmful. */
public final class SchemaEffects {
    /** One consequence of the change. {@code risk} is null unless the operator must allow it. */
    public record Effect(String description, @Nullable SchemaRisk risk) {}

    private final DeletedEvents deletedEvents;
    private final Schema before;
    private final Schema after;
    private final Set<SchemaRisk> allowedRisks;
    private final List<SchemaProgress> partitions;
    private final List<Effect> effects = new ArrayList<>();

    /** {@code partitions} describes the stored data. If it is empty, the worst case is assumed. */
    public SchemaEffects(Schema before, Schema after, Set<SchemaRisk> allowedRisks, List<SchemaProgress> partitions) {
        this(before, after, allowedRisks, partitions, _ -> StreamDefinition.NO_RETENTION);
    }

    /** {@code formerRetentions} has the shortest retention that each stream has had, for the worst case. */
    public SchemaEffects(
            Schema before,
            Schema after,
            Set<SchemaRisk> allowedRisks,
            List<SchemaProgress> partitions,
            ToLongFunction<StreamDefinition> formerRetentions) {
        deletedEvents = new DeletedEvents(before, partitions, formerRetentions);
        this.before = before;
        this.after = after;
        this.allowedRisks = allowedRisks;
        this.partitions = partitions;
        if (before.isPending()) {
            addEffect(null, "version %s, which is pending, is replaced", before.getVersion());
        }
        if (after.isPending() && !switchesAtOnce()) {
            addEffect(null, "the present aggregates and decisions serve until every partition can switch");
        }
        for (StreamDefinition stream : before.getStreams()) {
            StreamDefinition declared = after.getDeclaredStreams().get(stream.id());
            declared.keys().forEach(key -> checkAddedAggregates(key, declared));
            stream.keys().forEach(key -> checkDroppedAggregates(key, declared));
            checkRequests(stream, declared);
        }
    }

    /** Compares the memory of the new aggregates with what the fullest zone has left within its nodes' budgets. */
    public void checkMemory(long requiredBytes, long freeBytes) {
        if (requiredBytes > Math.max(0, freeBytes)) {
            addEffect(
                    SchemaRisk.MEMORY_SHORTAGE,
                    "writes can be refused: the new aggregates need about %s KiB in each zone, and one has %s KiB of memory_budget left%s",
                    requiredBytes >> 10,
                    Math.max(0, freeBytes) >> 10,
                    after.isPending() && !switchesAtOnce()
                            ? ". The version frees nothing while it is pending, and its backfill waits for memory; to free memory, only drop aggregates and shorten windows with the same resolution, or add --allow-refusals"
                            : "");
        }
    }

    public List<Effect> getEffects() {
        return List.copyOf(effects);
    }

    /** Returns the risks that the change may have in the worst case, but does not have with the stored data. */
    public List<SchemaRisk> listExcludedRisks() {
        return Stream.of(SchemaRisk.AGGREGATE_LOSS, SchemaRisk.INCOMPLETE_AGGREGATES)
                .filter(risk -> effects.stream().noneMatch(effect -> effect.risk == risk))
                .toList();
    }

    /** Throws {@link VelocityException} if the change exceeds a limit, or has a risk that has not been allowed */
    public void requireAllowed() {
        after.getStreams().stream().flatMap(stream -> stream.keys().stream()).forEach(this::requireFewConditions);
        after.getDeclaredStreams().stream()
                .flatMap(stream -> stream.keys().stream())
                .forEach(key -> HashAggregates.requireHashesKeepNames(before, key));
        String causes = effects.stream()
                .filter(effect -> effect.risk != null && !allowedRisks.contains(effect.risk))
                .map(effect -> "%s (%s allows it)"
                        .formatted(
                                effect.description,
                                Objects.requireNonNull(effect.risk).getOptionName()))
                .collect(Collectors.joining("; "));
        if (!causes.isEmpty()) {
            throw new VelocityException(ErrorCode.INVALID_INPUT, "the schema change is refused: " + causes);
        }
    }

    private void checkAddedAggregates(KeyDefinition key, StreamDefinition stream) {
        Set<Column> existing =
                new HashSet<>(KeyWindows.listColumns(before.getHistory().listAggregates(key)));
        existing.addAll(WindowShortenings.listShortenedColumns(after, key));
        List<Column> kept = KeyWindows.listColumns(after.getHistory().listAggregates(key)).stream()
                .filter(existing::contains)
                .toList();
        for (AggregateDefinition aggregate : key.aggregates()) {
            boolean isAwaited = after.listAwaitedKeys().stream()
                    .anyMatch(awaited -> awaited.streamId() == key.streamId()
                            && awaited.index() == key.index()
                            && awaited.findAggregate(aggregate.name()) != null);
            boolean lacksEvents = !existing.containsAll(Column.listColumns(aggregate))
                    || (isAwaited && hasIncompleteColumn(key, aggregate));
            if (lacksEvents && hasEvents(stream)) {
                boolean awaitsErasedEvents = deletedEvents.coversErasedEvents(aggregate.window(), key)
                        && Column.listColumns(aggregate).stream()
                                .anyMatch(column -> !existing.contains(column)
                                        && kept.stream().anyMatch(column::canCombineWith));
                describeCompletion(
                        qualifyName(stream, key, aggregate), aggregate, stream, isAwaited, awaitsErasedEvents);
            }
        }
    }

    /** {@code awaitsErasedEvents} predicts {@code SchemaApplier#findErasedTime}. */
    private void describeCompletion(
            String name,
            AggregateDefinition aggregate,
            StreamDefinition stream,
            boolean isAwaited,
            boolean awaitsErasedEvents) {
        boolean isLifetime = aggregate.window() instanceof TimeWindow.Lifetime;
        boolean backfills = after.getSource().backfills() || (isAwaited && switchesAtOnce());
        boolean lacksStoredEvents = deletedEvents.coversDeletedEvents(aggregate.window(), stream)
                || (deletedEvents.exceedsRetention(aggregate.window(), stream)
                        && (Retentions.isShortened(before, stream)
                                || deletedEvents.mayDeleteBeforeBackfillEnds(stream)));
        if (isLifetime && lacksStoredEvents) {
            addEffect(SchemaRisk.INCOMPLETE_AGGREGATES, "%s can never be complete: retention has deleted events", name);
        } else if (isLifetime && awaitsErasedEvents) {
            addEffect(
                    SchemaRisk.INCOMPLETE_AGGREGATES,
                    "%s can never be complete if a key has been erased: an older count or sum of its window has those events, and a backfill omits them; drop that one first, and add both together",
                    name);
        } else if (isLifetime && isAwaited && !backfills) {
            addEffect(
                    SchemaRisk.INCOMPLETE_AGGREGATES,
                    "the version stays pending for ever without --backfill, because it waits for %s",
                    name);
        } else {
            String completion = lacksStoredEvents && backfills
                    ? "its window has passed the events that retention has deleted"
                    : awaitsErasedEvents
                            ? backfills
                                    ? "the backfill ends and its window has passed the last erasure"
                                    : "its window has passed the stored events"
                            : backfills
                                    ? "the backfill ends"
                                    : isLifetime
                                            ? "a backfill"
                                            : "its window has passed the stored events, or a backfill";
            addEffect(
                    null,
                    isAwaited && !switchesAtOnce() ? "the switch waits for %s until %s" : "%s is incomplete until %s",
                    name,
                    completion);
        }
        if (isAwaited && switchesAtOnce()) {
            addEffect(SchemaRisk.REFUSALS, "decisions that read %s are refused until it is complete", name);
        }
    }

    private void checkDroppedAggregates(KeyDefinition key, StreamDefinition declared) {
        Set<Column> remaining = new HashSet<>(
                KeyWindows.listColumns(declared.keys().get(key.index()).aggregates()));
        Collection<Column> shortened = WindowShortenings.listShortenedColumns(after, key);
        for (AggregateDefinition aggregate : key.aggregates()) {
            if (!remaining.containsAll(Column.listColumns(aggregate)) && hasEvents(declared)) {
                boolean isLoss = deletedEvents.exceedsRetention(aggregate.window(), declared)
                        || deletedEvents.coversDeletedEvents(aggregate.window(), declared);
                boolean isShortened = shortened.stream()
                        .anyMatch(
                                column -> Column.listColumns(aggregate).stream().anyMatch(column::isShorteningOf));
                String name = qualifyName(declared, key, aggregate) + (isShortened ? " before its new window" : "");
                if (isLoss) {
                    addEffect(
                            SchemaRisk.AGGREGATE_LOSS,
                            "the values of %s are deleted, and no backfill can restore them: its window exceeds the retention, or covers expired events",
                            name);
                } else if (deletedEvents.coversErasedEvents(aggregate.window(), key)) {
                    addEffect(
                            SchemaRisk.AGGREGATE_LOSS,
                            "the values of %s are deleted, and no backfill can restore them: its window may cover erased events",
                            name);
                } else {
                    addEffect(null, "the values of %s are deleted, and a backfill can restore them", name);
                }
            }
        }
    }

    private void checkRequests(StreamDefinition stream, StreamDefinition declared) {
        for (int id = 0; id < stream.decisions().size(); id++) {
            DecisionDefinition decision = stream.decisions().get(id);
            if (!decision.isDropped() && declared.decisions().get(id).isDropped()) {
                addEffect(null, "new requests for %s.%s get unknown_decision", stream.name(), decision.name());
            }
        }
        for (FeatureSetDefinition set : stream.featureSets()) {
            if (declared.findFeatureSet(set.name()) == null) {
                addEffect(null, "new events of %s that name the feature set %s are refused", stream.name(), set.name());
            }
        }
        for (int id = 0; id < declared.decisions().size(); id++) {
            if (declared.decisions().get(id).isArchived()
                    && (id >= stream.decisions().size()
                            || !stream.decisions().get(id).isArchived())) {
                addEffect(
                        null,
                        "%s.%s is refused unless `velocity backup --follow` runs",
                        stream.name(),
                        declared.decisions().get(id).name());
            }
        }
        if (declared.requiredDecisionIndex() != stream.requiredDecisionIndex()
                && declared.requiredDecisionIndex() != StreamDefinition.NO_DECISION) {
            addEffect(
                    null,
                    "appends to %s are refused unless they name the decision %s",
                    stream.name(),
                    declared.decisions().get(declared.requiredDecisionIndex()).name());
        }
        if (Retentions.isShortened(before, declared)) {
            addEffect(
                    SchemaRisk.EVENT_LOSS,
                    "events of %s that are older than %s ms are deleted, and no rollback restores them",
                    stream.name(),
                    declared.retentionMillis());
        } else if (declared.retentionMillis() != stream.retentionMillis()) {
            addEffect(null, "events of %s that have expired stay deleted, and their times stay refused", stream.name());
        }
        if (declared.hasRetention() && !stream.hasRetention()) {
            addEffect(null, "new events of %s are refused without a time, also after a rollback", stream.name());
        }
    }

    /** A window input has one bit per condition, and a pending version adds its conditions to those that serve. */
    private void requireFewConditions(KeyDefinition key) {
        long conditionCount = KeyWindows.listColumns(after.getHistory().listAggregates(key)).stream()
                .map(Column::condition)
                .filter(condition -> !condition.equals(Column.Condition.ALWAYS))
                .distinct()
                .count();
        if (conditionCount > Long.SIZE) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    "key %s would have %s old and new conditions, above the limit of %s; change fewer at a time"
                            .formatted(key.name(), conditionCount, Long.SIZE));
        }
    }

    private boolean switchesAtOnce() {
        return allowedRisks.contains(SchemaRisk.REFUSALS);
    }

    private boolean hasEvents(StreamDefinition stream) {
        return partitions.isEmpty() || streamReports(stream.id()).anyMatch(report -> report.eventCount() > 0);
    }

    /** Reports have the present names, and {@code aggregate} can share their columns under another. */
    private boolean hasIncompleteColumn(KeyDefinition key, AggregateDefinition aggregate) {
        StreamDefinition served = before.getStreams().get(key.streamId());
        List<SchemaProgress.IncompleteAggregate> servedReports = streamReports(key.streamId())
                .flatMap(report -> report.incompleteAggregates().stream())
                .toList();
        List<SchemaProgress.IncompleteAggregate> awaitedReports = partitions.stream()
                .flatMap(partition -> partition.awaitedAggregates().stream())
                .filter(awaited -> awaited.streamName().equals(served.name()))
                .map(SchemaProgress.AwaitedAggregate::aggregate)
                .toList();
        return !Stream.concat(
                        streamCompleteColumns(key, served.keys(), servedReports),
                        streamCompleteColumns(key, before.listAwaitedKeys(), awaitedReports))
                .toList()
                .containsAll(Column.listColumns(aggregate));
    }

    /** {@code reports} names the incomplete aggregates of {@code reportedKeys}. A name can mean another in each version. */
    private static Stream<Column> streamCompleteColumns(
            KeyDefinition key, List<KeyDefinition> reportedKeys, List<SchemaProgress.IncompleteAggregate> reports) {
        return reportedKeys.stream()
                .filter(other -> other.streamId() == key.streamId() && other.index() == key.index())
                .flatMap(other -> other.aggregates().stream())
                .filter(aggregate -> reports.stream()
                        .noneMatch(report -> report.keyName().equals(key.name())
                                && report.name().equals(aggregate.name())))
                .flatMap(aggregate -> Column.listColumns(aggregate).stream());
    }

    private Stream<SchemaProgress.Stream> streamReports(int streamId) {
        return partitions.stream()
                .flatMap(
                        partition -> partition.streams().stream().skip(streamId).limit(1));
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void addEffect(@Nullable SchemaRisk risk, String format, Object... arguments) {
        effects.add(new Effect(format.formatted(arguments), risk));
    }

    private static String qualifyName(StreamDefinition stream, KeyDefinition key, AggregateDefinition aggregate) {
        return String.join(".", stream.name(), key.name(), aggregate.name());
    }
}
