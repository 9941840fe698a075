package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.ArchiveProgress;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a decision that has been dropped, reads an incomplete aggregate or lacks the archive. The refusal is no outcome, so the request
 * can be sent again later. The check follows deduplication, so a stored outcome always replays.
 */
public record DecisionAvailability(PartitionComponents components) {
    /** Bounds the outcomes that wait for the archive, which every checkpoint lists. */
    private static final int MAX_WAITING_COUNT = 16_384;

    /** Writes the refusal as a command and returns true, unless the decision can run at {@code timeMillis} and later. */
    boolean tryWriteRefusal(StreamDefinition stream, int decisionIndex, long timeMillis, ByteWriter entry) {
        DecisionDefinition decision = stream.decisions().get(decisionIndex);
        Schema schema = components.getSchema();
        if (decision.isDropped()
                && !schema.getDeclaredStreams()
                        .get(stream.id())
                        .decisions()
                        .get(decisionIndex)
                        .isDropped()) {
            CommandType.writeRefusal(
                    ErrorCode.AGGREGATE_INCOMPLETE,
                    "decision %s is new in schema version=%s, which is pending until its aggregates are complete"
                            .formatted(decision.name(), schema.getVersion()),
                    entry);
            return true;
        }
        if (decision.isDropped()) {
            CommandType.writeRefusal(
                    ErrorCode.UNKNOWN_DECISION,
                    "decision %s has been dropped from stream %s".formatted(decision.name(), stream.name()),
                    entry);
            return true;
        }
        String archiveProblem = findArchiveProblem(stream, decisionIndex, timeMillis);
        if (archiveProblem != null) {
            CommandType.writeRefusal(
                    ErrorCode.ARCHIVE_UNAVAILABLE, "decision %s %s".formatted(decision.name(), archiveProblem), entry);
            return true;
        }
        List<String> readNames = listIncompleteInputs(stream, decision, timeMillis);
        if (!readNames.isEmpty()) {
            CommandType.writeRefusal(
                    ErrorCode.AGGREGATE_INCOMPLETE,
                    "decision %s reads %s, which neither time nor a backfill has covered yet"
                            .formatted(decision.name(), readNames),
                    entry);
        }
        return !readNames.isEmpty();
    }

    /** Returns whether some decision that serves is refused at {@code timeMillis}, because it reads an incomplete aggregate. */
    public boolean refusesAnyDecision(long timeMillis) {
        return components.getSchema().getStreams().stream()
                .anyMatch(stream -> stream.decisions().stream()
                        .anyMatch(decision -> !decision.isDropped()
                                && !listIncompleteInputs(stream, decision, timeMillis)
                                        .isEmpty()));
    }

    /** Returns whether some decision that serves is refused at {@code timeMillis}, for any cause. */
    public boolean hasUnavailableDecision(long timeMillis) {
        boolean needsAcceptance = components.restoreGuard().findProblem() != null;
        return refusesAnyDecision(timeMillis)
                || components.getSchema().getStreams().stream()
                        .anyMatch(stream -> IntStream.range(
                                        0, stream.decisions().size())
                                .filter(index -> !stream.decisions().get(index).isDropped())
                                .anyMatch(index -> (needsAcceptance
                                                && !components
                                                        .archivedDecisions()
                                                        .isResumed(stream, index))
                                        || findArchiveProblem(stream, index, timeMillis) != null));
    }

    private @Nullable String findArchiveProblem(StreamDefinition stream, int decisionIndex, long timeMillis) {
        if (!components.waitsForArchive(stream.decisions().get(decisionIndex))) {
            return components.archivedDecisions().changesFormerInput(stream, decisionIndex)
                    ? "changes what an archived decision has relied on, and so waits until the archive holds the new schema"
                    : null;
        }
        ArchiveProgress archive = components.archive();
        if (archive.getArchiveId() == 0) {
            return "has durability: archive, but the cluster has no archive; run `velocity backup --follow`";
        }
        return archive.computeLagMillis(timeMillis) > archive.getMaxLagMillis()
                        || components.archivedDecisions().getWaitingCount() >= MAX_WAITING_COUNT
                ? "has durability: archive, and the archive is %s ms behind"
                        .formatted(archive.computeLagMillis(timeMillis))
                : null;
    }

    private List<String> listIncompleteInputs(StreamDefinition stream, DecisionDefinition decision, long timeMillis) {
        List<String> names = List.of();
        for (int keyIndex = 0; keyIndex < stream.keys().size(); keyIndex++) {
            KeyDefinition key = stream.keys().get(keyIndex);
            List<SchemaProgress.IncompleteAggregate> incomplete = key.isSecondary()
                    ? List.of()
                    : components.windows().getWindows(stream.id(), keyIndex).listIncompleteAggregates(timeMillis);
            if (!incomplete.isEmpty()) {
                names = Stream.concat(
                                names.stream(),
                                incomplete.stream()
                                        .map(SchemaProgress.IncompleteAggregate::name)
                                        .filter(decision.listAggregateNames(keyIndex)::contains)
                                        .map(name -> key.isLocal() ? key.name() + "." + name : name))
                        .toList();
            }
        }
        return names;
    }
}
