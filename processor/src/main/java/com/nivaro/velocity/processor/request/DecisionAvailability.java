package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;

/**
 * Refuses a decision that has been dropped or reads an incomplete aggregate. The refusal is no outcome, so the request
 * can be sent again later. The check follows deduplication, so a stored outcome always replays.
 */
record DecisionAvailability(PartitionWindows windows) {
    /** Writes the refusal as a command and returns true, unless the decision can run at {@code timeMillis} and later. */
    boolean tryWriteRefusal(StreamDefinition stream, int decisionId, long timeMillis, ByteWriter entry) {
        DecisionDefinition decision = stream.decisions().get(decisionId);
        Schema schema = windows.getSchema();
        if (decision.isDropped()
                && !schema.getDeclaredStreams()
                        .get(stream.id())
                        .decisions()
                        .get(decisionId)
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
        List<SchemaProgress.IncompleteAggregate> incomplete =
                windows.getWindows(stream.id(), 0).listIncompleteAggregates(timeMillis);
        if (incomplete.isEmpty()) {
            return false;
        }
        List<String> readNames = incomplete.stream()
                .map(SchemaProgress.IncompleteAggregate::name)
                .filter(decision.listAggregateNames()::contains)
                .toList();
        if (!readNames.isEmpty()) {
            CommandType.writeRefusal(
                    ErrorCode.AGGREGATE_INCOMPLETE,
                    "decision %s reads %s, which neither time nor a backfill has covered yet"
                            .formatted(decision.name(), readNames),
                    entry);
        }
        return !readNames.isEmpty();
    }
}
