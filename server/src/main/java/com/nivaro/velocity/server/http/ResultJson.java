package com.nivaro.velocity.server.http;

import com.nivaro.velocity.client.Answer;
import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.client.DecisionResult;
import com.nivaro.velocity.client.ErasedOutcome;
import com.nivaro.velocity.client.ErasureResult;
import com.nivaro.velocity.client.EventPage;
import com.nivaro.velocity.client.EventResult;
import com.nivaro.velocity.client.KeyFeatures;
import com.nivaro.velocity.client.ListedEvent;
import com.nivaro.velocity.client.OutcomePage;
import com.nivaro.velocity.client.ReadAnswer;
import com.nivaro.velocity.client.ReadResult;
import com.nivaro.velocity.client.StateResult;
import com.nivaro.velocity.client.StoredEvent;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.VelocityException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Renders the client's results as the JSON of {@code docs/develop/http-api.md}. */
public final class ResultJson {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();

    private ResultJson() {}

    /** Renders a result of {@link VelocityClient}, a {@link VelocityException}, or a map or list of them. */
    public static String toJson(Object result) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        write(result, output);
        return output.toString(StandardCharsets.UTF_8);
    }

    /** Returns the result of an erasure, for {@link #toJson}. */
    public static Map<String, Object> describeErasure(ErasureResult erasure) {
        Map<String, Object> result = new LinkedHashMap<>();
        result.put("status", "erased");
        result.put("key_name", erasure.keyName());
        if (erasure.hadData() != null) {
            result.put("had_data", erasure.hadData());
        }
        result.put("token", erasure.token().toString());
        return result;
    }

    static void write(Object result, OutputStream output) {
        try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), output)) {
            writeValue(json, result);
        }
    }

    private static void writeValue(JsonGenerator json, @Nullable Object value) {
        switch (value) {
            case null -> json.writeNull();
            case Long number -> json.writeNumber(number);
            case Integer number -> json.writeNumber(number);
            case BigInteger number -> json.writeNumber(number);
            case Double number -> json.writeNumber(number);
            case String text -> json.writeString(text);
            case Boolean flag -> json.writeBoolean(flag);
            case List<?> elements -> {
                json.writeStartArray();
                elements.forEach(element -> writeValue(json, element));
                json.writeEndArray();
            }
            default -> {
                json.writeStartObject();
                writeMembers(json, value);
                json.writeEndObject();
            }
        }
    }

    private static void writeMembers(JsonGenerator json, Object value) {
        switch (value) {
            case Position position ->
                json.writeNumberProperty("partition", position.partition())
                        .writeNumberProperty("epoch", position.epoch())
                        .writeNumberProperty("offset", position.offset());
            case KeyFeatures features -> writeFeatures(json, features);
            case AppendResult result -> writeAppend(json, result);
            case ReadResult result -> writeRead(json, result);
            case EventResult result -> writeEvent(json, result);
            case EventPage page -> writeEventPage(json, page);
            case ListedEvent event -> writeListedEvent(json, event);
            case StateResult result -> writeFreshness(writeMember(json, "state", result.state()), result);
            case DecisionResult result -> writeDecision(json, result);
            case OutcomePage page -> writeOutcomePage(json, page);
            case ErasedOutcome outcome -> writeErasedOutcome(json, outcome);
            case Map<?, ?> members ->
                members.forEach((name, member) -> writeMember(json, String.valueOf(name), member));
            case Problem problem -> writeProblem(json, problem);
            case VelocityException exception -> writeProblem(json, Problem.fromFailure(exception));
            case ClusterStatus status -> writeStatus(json, status);
            case ClusterStatus.Node node -> writeNode(json, node);
            case ClusterStatus.Partition partition -> writePartition(json, partition);
            case ClusterStatus.Move move ->
                json.writeNumberProperty("partition", move.partition())
                        .writeNumberProperty("from_node_id", move.fromNodeId())
                        .writeNumberProperty("to_node_id", move.toNodeId());
            case ClusterStatus.Replica replica -> writeReplica(json, replica);
            default -> throw new IllegalArgumentException("%s has no JSON form".formatted(value.getClass()));
        }
    }

    static JsonGenerator writeMember(JsonGenerator json, String name, @Nullable Object value) {
        writeValue(json.writeName(name), value);
        return json;
    }

    private static void writeAppend(JsonGenerator json, AppendResult result) {
        json.writeStringProperty("status", result.isDuplicate() ? "duplicate" : "applied");
        DecisionResult decision = result.decision();
        if (decision != null) {
            writeOutcome(json, decision);
            writeUpdatedValues(json, decision);
        }
        AggregatesJson.writeMembers(json, result.aggregates()).writeNumberProperty("as_of", result.asOf());
        writePositionAndToken(json, result);
        if (result.isDuplicate()) {
            writeMember(json, "original_position", result.originalPosition());
        }
        // A result does not tell which option has asked for a missing key.
        boolean hasMissingKey = !result.missing().isEmpty();
        if (!result.features().isEmpty() || hasMissingKey) {
            writeMember(json, "features", result.features());
        }
        if (!result.included().isEmpty() || (hasMissingKey && result.features().isEmpty())) {
            writeMember(json, "included", result.included());
        }
        if (!result.features().isEmpty() || !result.included().isEmpty() || hasMissingKey) {
            writeMember(json, "missing", result.missing());
        }
    }

    private static void writeOutcomePage(JsonGenerator json, OutcomePage page) {
        writeMember(json, "outcomes", page.outcomes())
                .writeStringProperty("cursor", page.cursor())
                .writeNumberProperty("expired_count", page.expiredCount());
        if (!page.erased().isEmpty()) {
            writeMember(json, "erased", page.erased());
        }
    }

    private static void writeErasedOutcome(JsonGenerator json, ErasedOutcome outcome) {
        json.writeNumberProperty("partition", outcome.partition());
        if (outcome.idempotencyKey() != null) {
            json.writeStringProperty("idempotency_key", outcome.idempotencyKey())
                    .writeStringProperty("decision_id", String.valueOf(outcome.decisionId()));
        }
    }

    private static void writeFeatures(JsonGenerator json, KeyFeatures features) {
        writeMember(AggregatesJson.writeMembers(json, features.aggregates()), "position", features.position())
                .writeNumberProperty("as_of", features.asOf())
                .writeBooleanProperty("stale", features.stale())
                .writeNumberProperty("staleness_ms", features.stalenessMillis());
    }

    private static void writeRead(JsonGenerator json, ReadResult result) {
        AggregatesJson.writeMembers(json, result.aggregates());
        writeFreshness(json, result);
        if (!result.missingSources().isEmpty()) {
            writeMember(json, "missing_sources", result.missingSources());
        }
        if (!result.sources().isEmpty()) {
            json.writeArrayPropertyStart("sources");
            result.sources()
                    .forEach((partition, offset) -> json.writeStartObject()
                            .writeNumberProperty("partition", partition.intValue())
                            .writeNumberProperty("offset", offset.longValue())
                            .writeEndObject());
            json.writeEndArray();
        }
    }

    private static void writeEvent(JsonGenerator json, EventResult result) {
        StoredEvent event = result.event();
        if (event == null) {
            writeProblem(json, Problem.createMissingEvent(result));
            return;
        }
        json.writeNumberProperty("time", event.time());
        writeMember(json, "fields", event.fields());
        writeMember(json, "original_position", event.appendPosition());
        writeFreshness(json, result);
    }

    private static void writeEventPage(JsonGenerator json, EventPage page) {
        writeMember(json, "events", page.events());
        if (page.cursor() != null) {
            json.writeStringProperty("cursor", page.cursor());
        }
        writeFreshness(json, page);
    }

    private static void writeListedEvent(JsonGenerator json, ListedEvent event) {
        json.writeStringProperty("id", event.id()).writeNumberProperty("time", event.time());
        writeMember(json, "fields", event.fields());
        DecisionResult decision = event.decision();
        if (decision != null) {
            writeVerdict(json.writeStringProperty("decision", decision.decision()), decision);
        }
        if (event.rejected()) {
            json.writeBooleanProperty("rejected", true);
        }
        writeMember(json, "original_position", event.appendPosition());
    }

    private static void writeOutcome(JsonGenerator json, DecisionResult result) {
        writeVerdict(json, result).writeBooleanProperty("replayed", result.replayed());
    }

    private static JsonGenerator writeVerdict(JsonGenerator json, DecisionResult result) {
        json.writeStringProperty("outcome", result.approved() ? "approved" : "declined");
        if (!result.approved()) {
            json.writeStringProperty("reason", result.reason());
        }
        return json.writeStringProperty("decision_id", result.decisionId().toString());
    }

    private static void writeUpdatedValues(JsonGenerator json, DecisionResult result) {
        writeMember(json, "fields", result.values());
        if (!result.state().isEmpty()) {
            writeMember(json, "state", result.state());
        }
    }

    private static void writeDecision(JsonGenerator json, DecisionResult result) {
        writeOutcome(json, result);
        writePositionAndToken(json, result);
        writeUpdatedValues(json, result);
        json.writeNumberProperty("time", result.time()).writeStringProperty("decision", result.decision());
        if (!result.idempotencyKey().isEmpty()) {
            json.writeStringProperty("idempotency_key", result.idempotencyKey());
        }
        json.writeStringProperty("key", result.key());
        if (result.eventId() != null) {
            json.writeStringProperty("event_id", result.eventId());
        }
        writeMember(json, "parameters", result.parameters());
    }

    private static void writePositionAndToken(JsonGenerator json, Answer answer) {
        writeMember(json, "position", answer.position())
                .writeStringProperty("token", answer.getToken().toString());
    }

    private static void writeFreshness(JsonGenerator json, ReadAnswer answer) {
        json.writeNumberProperty("as_of", answer.asOf());
        writePositionAndToken(json, answer);
        json.writeBooleanProperty("stale", answer.stale())
                .writeNumberProperty("staleness_ms", answer.stalenessMillis());
    }

    private static void writeProblem(JsonGenerator json, Problem problem) {
        json.writeStringProperty("type", "urn:velocity:problem:" + problem.code())
                .writeStringProperty(
                        "title", HttpResponseStatus.valueOf(problem.status()).reasonPhrase())
                .writeNumberProperty("status", problem.status())
                .writeStringProperty("detail", problem.detail())
                .writeStringProperty("code", problem.code())
                .writeBooleanProperty("retryable", problem.retryable())
                .writeBooleanProperty("outcome_unknown", problem.outcomeUnknown());
        if (problem.readAnswer() != null) {
            writeFreshness(json, problem.readAnswer());
        }
    }

    private static void writeStatus(JsonGenerator json, ClusterStatus status) {
        json.writeStringProperty("cluster_id", status.clusterId().toString())
                .writeBooleanProperty("healthy", status.isHealthy())
                .writeNumberProperty("schema_version", status.schemaVersion())
                .writeNumberProperty("pending_schema_version", status.getPendingSchemaVersion())
                .writeNumberProperty("layout_version", status.layoutVersion());
        writeMember(json, "problems", status.problems());
        writeMember(json, "nodes", status.nodes());
        writeMember(json, "partitions", status.partitions());
        writeMember(json, "metadata_group", status.metadataGroup());
        writeMember(json, "moves", status.moves()).writeNumberProperty("planned_move_count", status.plannedMoveCount());
    }

    private static void writeNode(JsonGenerator json, ClusterStatus.Node node) {
        json.writeNumberProperty("id", node.id())
                .writeStringProperty("zone", node.zone())
                .writeStringProperty("address", node.address())
                .writeStringProperty("state", node.state().getExternalName())
                .writeBooleanProperty("reachable", node.reachable());
        writeMember(json, "counters", node.counters());
    }

    private static void writePartition(JsonGenerator json, ClusterStatus.Partition partition) {
        json.writeNumberProperty("partition", partition.partition());
        writeMember(json, "owner", partition.ownerNodeId() == NodeAddress.NO_NODE ? null : partition.ownerNodeId());
        json.writeNumberProperty("epoch", partition.epoch());
        writeMember(json, "replicas", partition.replicas());
    }

    private static void writeReplica(JsonGenerator json, ClusterStatus.Replica replica) {
        json.writeNumberProperty("node", replica.nodeId())
                .writeStringProperty("role", replica.role())
                .writeNumberProperty("epoch", replica.epoch())
                .writeNumberProperty("offset", replica.offset());
        writeMember(json, "staleness_ms", replica.stalenessMillis() < 0 ? null : replica.stalenessMillis());
        if (!replica.problem().isEmpty()) {
            json.writeStringProperty("problem", replica.problem());
        }
    }
}
