package com.nivaro.velocity.client;

import com.nivaro.velocity.client.admin.MetadataCalls;
import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.client.internal.codec.ClusterMetadata;
import com.nivaro.velocity.client.internal.codec.ReadHeader;
import com.nivaro.velocity.client.internal.codec.StreamCodec;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.OpaqueText;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.ListRequestBody;
import com.nivaro.velocity.protocol.input.PlausibleTimes;
import com.nivaro.velocity.protocol.upgrade.Feature;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Lists the events of a primary key. */
final class ListCall {
    private ListCall() {}

    static CompletableFuture<EventPage> listEvents(
            Call call, String streamName, ListRequest request, ReadOptions options) {
        StreamCodec stream = call.cluster().getStream(streamName);
        requireTime("from", request.fromMillis(), 0);
        requireTime("to", request.toMillis(), Long.MAX_VALUE);
        if (request.fromMillis() > request.toMillis()) {
            throw new VelocityException(ErrorCode.INVALID_INPUT, "from must not be after to");
        }
        String cursor = request.cursor() == null ? "" : request.cursor();
        if (!cursor.isEmpty()) {
            OpaqueText.EVENT_CURSOR.decode(cursor, content -> content.readBytes(content.getRemaining()));
        }
        ByteWriter key = new ByteWriter();
        int partition =
                call.cluster().writePartitionKey(key, stream.getKeyLabel(0), stream.encodePrimaryKey(request.key()));
        ByteWriter query = new ByteWriter();
        new ListRequestBody(
                        stream.getId(),
                        key.toByteArray(),
                        ListRequestBody.requireLimit(request.limit()),
                        request.fromMillis(),
                        request.toMillis(),
                        cursor)
                .write(query);
        return MetadataCalls.requireFeature(call, Feature.HISTORY_READS)
                .thenCompose(ignored -> call.submitRead(
                        FrameType.LIST_EVENTS,
                        partition,
                        false,
                        query,
                        options,
                        (answer, answerPartition, nodeId) ->
                                decodePage(call.cluster(), stream, answer, answerPartition, nodeId)));
    }

    private static void requireTime(String name, long millis, long unboundedMillis) {
        if (millis != unboundedMillis && !PlausibleTimes.isEventTime(millis)) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT, name + " must be in epoch milliseconds, from the years 1980 to 2199");
        }
    }

    private static EventPage decodePage(
            ClusterMetadata cluster, StreamCodec stream, ByteReader answer, int partition, int nodeId) {
        ReadHeader header = ReadHeader.read(answer, partition);
        String key = stream.formatPrimaryKey(PackedText.read(answer));
        List<ListedEvent> events = new ArrayList<>();
        while (answer.readBoolean()) {
            String id = PackedText.read(answer);
            long time = answer.readVarLong();
            Position position = Position.read(answer, partition);
            boolean isRejected = answer.readBoolean();
            Map<String, Object> fields = new LinkedHashMap<>();
            fields.put(stream.getKeyFieldName(0), key);
            events.add(new ListedEvent(
                    id,
                    time,
                    stream.getFields().readValues(answer.readFrame(new ByteReader()), fields),
                    position,
                    answer.readBoolean()
                            ? DecisionCalls.readOwnOutcome(cluster, stream, true, answer, partition)
                            : null,
                    isRejected));
        }
        String cursor = answer.readString();
        return new EventPage(
                List.copyOf(events),
                cursor.isEmpty() ? null : cursor,
                header.asOf(),
                header.position(),
                header.stale(),
                header.stalenessMillis(),
                nodeId,
                cluster.getClusterId());
    }
}
