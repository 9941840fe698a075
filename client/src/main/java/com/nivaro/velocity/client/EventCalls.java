package com.nivaro.velocity.client;

import com.nivaro.velocity.client.admin.MetadataCalls;
import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.client.internal.codec.ClusterMetadata;
import com.nivaro.velocity.client.internal.codec.FieldCodec;
import com.nivaro.velocity.client.internal.codec.FieldValue;
import com.nivaro.velocity.client.internal.codec.ReadHeader;
import com.nivaro.velocity.client.internal.codec.StreamCodec;
import com.nivaro.velocity.client.internal.routing.Request;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AppendAnswer;
import com.nivaro.velocity.protocol.frame.AppendBody;
import com.nivaro.velocity.protocol.frame.FeatureRequest;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RecordedOutcome;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import com.nivaro.velocity.protocol.input.PlausibleTimes;
import com.nivaro.velocity.protocol.upgrade.Feature;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Appends, and reads of aggregates and stored events. */
final class EventCalls {
    private static final int TYPICAL_APPEND_BYTES = 80;
    private static final int TYPICAL_QUERY_BYTES = 48;

    private EventCalls() {}

    static CompletableFuture<AppendResult> append(
            Call call, String streamName, Event event, AppendOptions options, Predicate<Object> admission) {
        List<String> include = options.include();
        ClusterMetadata cluster = call.cluster();
        StreamCodec stream = cluster.getStream(streamName);
        for (int index = 0; index < include.size(); index++) {
            stream.getKeyIndex(include.get(index));
        }
        FieldCodec fields = stream.getFields();
        @Nullable FieldValue[] values = fields.resolveValues(event.getFields(), event.hasMutableValues());
        Event.Guard guard = event.getGuard();
        if (event.hasTime()) {
            PlausibleTimes.requireEventTime(event.getTimeMillis());
        }
        long time = event.hasTime() ? event.getTimeMillis() : AppendBody.NO_TIME;
        ByteWriter body = new ByteWriter(TYPICAL_APPEND_BYTES);
        RecordedOutcome recordedOutcome =
                guard != null ? guard.recordedOutcome() : event.hasMutableValues() ? RecordedOutcome.NONE : null;
        if (recordedOutcome == null && event.hasMutableValues()) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT, "an event with mutable values and a decision needs a recorded outcome");
        }
        if (recordedOutcome != null) {
            recordedOutcome.write(body);
        }
        int bodyOffset = body.getSize();
        FeatureRequest features = options.createFeatureRequest();
        AppendBody.beginBody(body, stream.getId(), time, options.excludeCurrent(), guard != null, features);
        FieldCodec.writeKey(body, "id", event.getId());
        int keyOffset = body.getSize();
        fields.writePrimaryKey(body, values);
        int keyPartition = cluster.findPartition(body, keyOffset);
        AppendBody.writeTime(body, time);
        if (guard != null) {
            DecisionCalls.writeGuard(body, stream, guard);
        }
        fields.writeValues(body, values);
        requireSize(body.getSize() - bodyOffset, "event");
        Request.Decoder<AppendResult> decoder = (answer, partition, nodeId) -> {
            List<String> missing = features == null ? List.of() : new ArrayList<>(0);
            Map<String, KeyFeatures> keyFeatures =
                    features == null ? Map.of() : KeyFeatures.readAll(answer, stream, missing);
            DecisionResult decision =
                    guard == null ? null : DecisionCalls.readDecisionAnswer(cluster, stream, answer, partition);
            AppendAnswer head = AppendAnswer.read(answer, partition);
            Position position = head.position();
            long asOf = head.asOf();
            Position originalPosition = head.originalPosition();
            Aggregates aggregates = Aggregates.readOfAppend(answer, stream.getAggregateNames(0), stream.getHasher());
            cluster.recordWrite(position);
            return new AppendResult(
                    aggregates,
                    asOf,
                    position,
                    originalPosition,
                    Map.of(),
                    List.copyOf(missing),
                    decision,
                    cluster.getClusterId(),
                    keyFeatures);
        };
        CompletableFuture<AppendResult> appended = recordedOutcome == null
                ? call.submitWrite(FrameType.APPEND, keyPartition, body, decoder)
                : MetadataCalls.requireFeature(call, Feature.RECORDED_OUTCOMES)
                        .thenCompose(ignored ->
                                call.submitWrite(FrameType.APPEND_WITH_OUTCOME, keyPartition, body, decoder));
        return include.isEmpty()
                ? appended
                : appended.thenCompose(
                        result -> IncludedKeys.readKeys(call, stream, event, options, result, admission));
    }

    static CompletableFuture<ReadResult> readAggregates(
            Call call, StreamCodec stream, String keyName, String keyValue, ReadOptions options) {
        int keyIndex = stream.getKeyIndex(keyName);
        if (!stream.isSecondaryKey(keyIndex) || !options.allowPartial()) {
            return submitAggregateRead(call, stream, keyIndex, keyValue, options);
        }
        ReadOptions complete = new ReadOptions(
                0, options.minPosition(), options.listSources(), options.timeout(), options.pinnedNodeId());
        return call.retryWithoutWrittenOffsets(
                firstCall -> submitAggregateRead(firstCall, stream, keyIndex, keyValue, options),
                retryCall -> submitAggregateRead(retryCall, stream, keyIndex, keyValue, complete));
    }

    private static CompletableFuture<ReadResult> submitAggregateRead(
            Call call, StreamCodec stream, int keyIndex, String keyValue, ReadOptions options) {
        ByteWriter query =
                new ByteWriter(TYPICAL_QUERY_BYTES).writeVarLong(stream.getId()).writeVarLong(keyIndex);
        query.writeByte((options.listSources() ? RequestFlags.LIST_SOURCES : 0)
                | (options.allowPartial() ? RequestFlags.ALLOW_PARTIAL : 0));
        ClusterMetadata cluster = call.cluster();
        int keyPartition = cluster.writeKeyValue(query, stream, keyIndex, keyValue);
        boolean allowsPartial = options.allowPartial();
        return call.submitRead(
                FrameType.READ_AGGREGATES,
                keyPartition,
                stream.isSecondaryKey(keyIndex),
                query,
                options,
                (answer, partition, nodeId) -> {
                    ReadHeader header = ReadHeader.read(answer, partition);
                    Aggregates aggregates =
                            Aggregates.read(answer, stream.getAggregateNames(keyIndex), stream.getHasher(), keyIndex);
                    return new ReadResult(
                            aggregates,
                            readSources(answer),
                            header.asOf(),
                            header.position(),
                            header.stale(),
                            header.stalenessMillis(),
                            nodeId,
                            cluster.getClusterId(),
                            allowsPartial ? answer.readList(ByteReader::readVarInt) : List.of());
                });
    }

    static CompletableFuture<EventResult> readEvent(
            Call call, String streamName, @Nullable String keyName, String key, String id, ReadOptions options) {
        StreamCodec stream = call.cluster().getStream(streamName);
        if (keyName != null && stream.getKeyIndex(keyName) != 0) {
            throw new VelocityException(
                    ErrorCode.UNKNOWN_KEY_NAME,
                    "key name '%s' is a %s key; events are stored under the primary key, %s"
                            .formatted(
                                    keyName,
                                    stream.isSecondaryKey(stream.getKeyIndex(keyName)) ? "secondary" : "local",
                                    stream.getKeyLabel(0)));
        }
        ByteWriter query = new ByteWriter().writeVarLong(stream.getId());
        FieldCodec.writeKey(query, "id", id);
        String encodedKey = stream.encodePrimaryKey(key);
        int keyPartition = call.cluster().writePartitionKey(query, stream.getKeyLabel(0), encodedKey);
        return call.submitRead(
                FrameType.READ_EVENT, keyPartition, false, query, options, (answer, partition, nodeId) -> {
                    ReadHeader header = ReadHeader.read(answer, partition);
                    StoredEvent event = null;
                    if (answer.readBoolean()) {
                        long time = answer.readVarLong();
                        Position appendPosition = Position.read(answer, partition);
                        Map<String, Object> fields = new LinkedHashMap<>();
                        fields.put(stream.getKeyFieldName(0), stream.formatPrimaryKey(encodedKey));
                        event = new StoredEvent(time, stream.getFields().readValues(answer, fields), appendPosition);
                    }
                    return new EventResult(
                            event,
                            header.asOf(),
                            header.position(),
                            header.stale(),
                            header.stalenessMillis(),
                            nodeId,
                            call.cluster().getClusterId());
                });
    }

    static void requireSize(int byteCount, String description) {
        if (byteCount > Limits.MAX_EVENT_BYTES) {
            throw new VelocityException(
                    ErrorCode.TOO_LARGE,
                    "the %s has %s bytes, above the limit of %s"
                            .formatted(description, byteCount, Limits.MAX_EVENT_BYTES));
        }
    }

    private static Map<Integer, Long> readSources(ByteReader answer) {
        int count = answer.readCount();
        if (count == 0) {
            return Map.of();
        }
        Map<Integer, Long> sources = new TreeMap<>();
        for (int index = 0; index < count; index++) {
            sources.put(answer.readVarInt(), answer.readVarLong());
        }
        return Collections.unmodifiableMap(sources);
    }
}
