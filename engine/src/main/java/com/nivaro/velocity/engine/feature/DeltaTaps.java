package com.nivaro.velocity.engine.feature;

import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.read.SecondaryKeyReader;
import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.feature.SecondaryKeyQuery;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Answers each query with the values just before its event's delta. A delta has no identity, so the first one with the
 * query's key and time answers it, which is the event's own or an earlier one.
 */
final class DeltaTaps {
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** {@code maxSourceOffset} is of the query's arrival, and so shows whether the delta has overtaken it. */
    private record Tap(
            KeyQuery query,
            int originNodeId,
            int originPartition,
            long maxSourceOffset,
            long hash,
            long deadlineNanos) {}

    private final ShardContext context;
    private final Long2ObjectHashMap<List<Tap>> tapsByHash = new Long2ObjectHashMap<>();
    private final ArrayDeque<Tap> tapsByAge = new ArrayDeque<>();

    /** By origin node in the high half, and by its partition. */
    private final Map<Long, ByteWriter> replies = new TreeMap<>();

    private long nowNanos;

    DeltaTaps(ShardContext context) {
        this.context = context;
    }

    void addQueries(List<KeyQuery> queries, int originNodeId, int originPartition, SecondaryKeyReader reader) {
        reader.getState()
                .getSecondaryKeyValues()
                .windows()
                .setDeltaObserver(
                        (key, array, offset, length, time) -> answerTaps(reader, key, array, offset, length, time));
        for (KeyQuery query : queries) {
            byte[] value = query.key().value();
            long hash = ClusterLayout.hashKey(value, 0, value.length) + query.eventTime();
            long maxSourceOffset = reader.getState().getInbox().getMaxAppliedOffset(query.source());
            Tap tap = new Tap(query, originNodeId, originPartition, maxSourceOffset, hash, nowNanos + TIMEOUT_NANOS);
            tapsByHash.computeIfAbsent(hash, (long _) -> new ArrayList<>(1)).add(tap);
            tapsByAge.add(tap);
        }
    }

    void beginPoll(long pollNanos) {
        nowNanos = pollNanos;
        while (!tapsByAge.isEmpty() && tapsByAge.element().deadlineNanos < nowNanos) {
            removeTap(tapsByAge.remove());
        }
    }

    void sendReplies() {
        replies.forEach((origin, message) -> {
            if (!message.isEmpty()) {
                context.messenger()
                        .beginMessage(PeerMessageType.KEY_VALUES, (int) (origin >> Integer.SIZE), origin.intValue())
                        .writeVarLong(context.schemas().getRevision())
                        .writeBytes(message.getArray(), 0, message.getSize());
                context.messenger().endMessage();
                message.clear();
            }
        });
    }

    private void answerTaps(
            SecondaryKeyReader reader, KeyWindows key, byte[] array, int offset, int length, long time) {
        List<Tap> taps = tapsByHash.get(ClusterLayout.hashKey(array, offset, length) + time);
        for (int index = taps == null ? -1 : taps.size() - 1; taps != null && index >= 0; index--) {
            Tap tap = taps.get(index);
            SecondaryKeyQuery query = tap.query.key();
            if (query.keyIndex() == key.getDefinition().index()
                    && Arrays.equals(query.value(), 0, query.value().length, array, offset, offset + length)) {
                ByteWriter message = replies.computeIfAbsent(
                        (long) tap.originNodeId << Integer.SIZE | tap.originPartition, _ -> new ByteWriter());
                message.writeLong(tap.query.callId())
                        .writeVarLong(tap.query.slot())
                        .writeBoolean(true);
                int prefixOffset = SizePrefix.beginContent(message.writeVarLong(tap.maxSourceOffset));
                reader.writeKey(query, reader.measureStalenessMillis(nowNanos), message);
                SizePrefix.endContent(message, prefixOffset);
                removeTap(tap);
            }
        }
    }

    private void removeTap(Tap tap) {
        List<Tap> taps = tapsByHash.get(tap.hash);
        if (taps != null && taps.remove(tap) && taps.isEmpty()) {
            tapsByHash.remove(tap.hash);
        }
    }
}
