package com.nivaro.velocity.server.http;

import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.DecisionRequest;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ListRequest;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.ListRequestBody;
import com.nivaro.velocity.protocol.frame.RecordedOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes the request bodies of {@code docs/develop/http-api.md}. The client checks them against the schema. */
final class RequestBodies {
    private static final int MAX_BATCH_SIZE = 10_000;
    private static final int MAX_INCLUDE_COUNT = 64;

    /** An event and what its answer includes. It {@code loadsHistory} with a recorded outcome or mutable values. */
    record Append(Event event, List<String> include, boolean excludeCurrent, boolean loadsHistory) {
        /** Adds the event's own options to those of the query. */
        AppendOptions addOptions(AppendOptions options) {
            if (!include.isEmpty()) {
                options = options.withInclude(Stream.concat(options.include().stream(), include.stream())
                        .toList());
            }
            return excludeCurrent ? options.withExcludeCurrent(true) : options;
        }
    }

    /** One element of the POST form of reads: a stored event if {@code eventId} is set, the key's state, or aggregates. */
    record KeyRead(
            String keyName, String keyValue, @Nullable String eventId, boolean readsState) {}

    private RequestBodies() {}

    static Append readAppend(StrictJsonReader json) {
        Map<String, Object> members = json.readObject("event", name -> switch (name) {
            case "id", "decision", "outcome", "reason", "decision_id" -> json.readString(name);
            case "time" -> json.readLong(name);
            case "fields", "parameters" -> json.readObject(name, json::readScalar);
            case "include" -> json.readArray(name, MAX_INCLUDE_COUNT, () -> json.readString("include[]"));
            case "exclude_current", "mutable_values" -> json.readBoolean(name);
            default ->
                throw createUnknownMemberError(
                        name,
                        "id, time, fields, include, exclude_current, decision, parameters, outcome, reason, decision_id, mutable_values");
        });
        Event event = Event.withId(getString(members, "id"));
        if (members.get("time") instanceof Long time) {
            event = event.withTime(time);
        }
        for (Map.Entry<?, ?> field :
                ((Map<?, ?>) StrictJsonReader.requireMember(members.get("fields"), "fields")).entrySet()) {
            String name = (String) field.getKey();
            event = switch (field.getValue()) {
                case Long number -> event.with(name, number);
                case Boolean flag -> event.with(name, flag);
                default -> event.with(name, (String) field.getValue());
            };
        }
        boolean hasMutableValues = members.get("mutable_values") instanceof Boolean flag && flag;
        if (hasMutableValues) {
            event = event.withMutableValues();
        }
        return new Append(
                addRecordedOutcome(addDecision(event, members), members),
                members.get("include") instanceof List<?> names
                        ? names.stream().map(String.class::cast).toList()
                        : List.of(),
                members.get("exclude_current") instanceof Boolean flag && flag,
                hasMutableValues || members.get("outcome") != null);
    }

    static KeyRead readKeyRead(StrictJsonReader json) {
        Map<String, Object> members = json.readObject("key", name -> switch (name) {
            case "key_name", "key_value", "event_id" -> json.readString(name);
            case "state" -> json.readBoolean(name);
            default -> throw createUnknownMemberError(name, "key_name, key_value, event_id, state");
        });
        boolean readsState = members.get("state") instanceof Boolean flag && flag;
        if (readsState && members.containsKey("event_id")) {
            throw StrictJsonReader.createInputError("members 'state' and 'event_id' exclude each other");
        }
        return new KeyRead(
                getString(members, "key_name"),
                getString(members, "key_value"),
                (String) members.get("event_id"),
                readsState);
    }

    static ListRequest readListRequest(StrictJsonReader json) {
        Map<String, Object> members = json.readObject("body", name -> switch (name) {
            case "key", "cursor" -> json.readString(name);
            case "limit", "from", "to" -> json.readLong(name);
            default -> throw createUnknownMemberError(name, "key, limit, cursor, from, to");
        });
        return new ListRequest(
                getString(members, "key"),
                members.get("limit") instanceof Long limit
                        ? ListRequestBody.requireLimit(limit)
                        : ListRequest.DEFAULT_LIMIT,
                (String) members.get("cursor"),
                members.get("from") instanceof Long from ? from : 0,
                members.get("to") instanceof Long to ? to : Long.MAX_VALUE);
    }

    static String readErasedKey(StrictJsonReader json) {
        return getString(
                json.readObject("body", name -> switch (name) {
                    case "key" -> json.readString(name);
                    default -> throw createUnknownMemberError(name, "key");
                }),
                "key");
    }

    static DecisionRequest readDecision(StrictJsonReader json, String decision, String idempotencyKey) {
        Map<String, Object> members = json.readObject("body", name -> switch (name) {
            case "key", "event_id" -> json.readString(name);
            case "parameters" -> json.readObject(name, json::readScalar);
            default -> throw createUnknownMemberError(name, "key, event_id, parameters");
        });
        DecisionRequest request = DecisionRequest.of(decision, idempotencyKey, getString(members, "key"));
        if (members.get("event_id") instanceof String eventId) {
            request = request.withEventId(eventId);
        }
        for (Map.Entry<?, ?> parameter : ((Map<?, ?>) members.getOrDefault("parameters", Map.of())).entrySet()) {
            String name = (String) parameter.getKey();
            request = switch (parameter.getValue()) {
                case Long number -> request.with(name, number);
                case Boolean flag -> request.with(name, flag);
                default -> request.with(name, (String) parameter.getValue());
            };
        }
        return request;
    }

    /** Reads an object whose only member is the array {@code arrayName}. An invalid element is a failed future. */
    static <T> List<CompletableFuture<T>> readBatch(
            StrictJsonReader json, String arrayName, Function<StrictJsonReader, T> elementDecoder) {
        List<CompletableFuture<T>> elements = new ArrayList<>();
        Map<String, Object> members = json.readObject("body", name -> {
            if (!name.equals(arrayName)) {
                throw createUnknownMemberError(name, arrayName);
            }
            return elements.addAll(
                    json.readIndependentElements(name, MAX_BATCH_SIZE, () -> elementDecoder.apply(json)));
        });
        StrictJsonReader.requireMember(members.get(arrayName), arrayName);
        return elements;
    }

    private static Event addDecision(Event event, Map<String, Object> members) {
        if (members.get("decision") instanceof String decision) {
            event = event.withDecision(decision);
        }
        if (members.get("parameters") instanceof Map<?, ?> parameters) {
            for (Map.Entry<?, ?> parameter : parameters.entrySet()) {
                String name = (String) parameter.getKey();
                event = switch (parameter.getValue()) {
                    case Long number -> event.withParameter(name, number);
                    case Boolean flag -> event.withParameter(name, flag);
                    default -> event.withParameter(name, (String) parameter.getValue());
                };
            }
        }
        return event;
    }

    private static Event addRecordedOutcome(Event event, Map<String, Object> members) {
        Object outcome = members.get("outcome");
        if ("declined".equals(outcome)) {
            return event.withRecordedDecline(getString(members, "reason"), getDecisionId(members));
        }
        if (members.get("reason") != null || (outcome != null && !outcome.equals("approved"))) {
            throw StrictJsonReader.createInputError(
                    "member 'outcome' must be approved without a reason, or declined with one");
        }
        if (outcome == null && members.get("decision_id") != null) {
            throw StrictJsonReader.createInputError("member 'decision_id' needs the member 'outcome'");
        }
        return outcome == null ? event : event.withRecordedApproval(getDecisionId(members));
    }

    private static @Nullable UUID getDecisionId(Map<String, Object> members) {
        return RecordedOutcome.parseDecisionId(getString(members, "decision_id"));
    }

    private static String getString(Map<String, Object> members, String name) {
        return (String) StrictJsonReader.requireMember(members.get(name), name);
    }

    private static VelocityException createUnknownMemberError(String name, String expectedNames) {
        return StrictJsonReader.createInputError("unknown member '%s'; expected %s".formatted(name, expectedNames));
    }
}
