package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which records a store has, in terms that every replica of its partition can find in its own segments. It includes
 * no spilled deltas, because each replica cuts its own blocks.
 *
 * @param logIndex the store has the records of each series without events up to this log entry
 * @param positions for a series of events, the log offset after its newest first version; for another series, a log
 *     index that replaces {@code logIndex}
 * @param endsAtCheckpoint false if the store may lack later versions that were put just before its newest events
 */
public record TailStart(long logIndex, Map<SegmentSeries, Long> positions, boolean endsAtCheckpoint) {
    public TailStart {
        positions = Collections.unmodifiableMap(new TreeMap<>(positions));
    }

    public static TailStart read(ByteReader reader) {
        long logIndex = reader.readCounter();
        Map<SegmentSeries, Long> positions = new HashMap<>();
        for (int count = reader.readCount(); count > 0; count--) {
            positions.put(SegmentSeries.read(reader), reader.readCounter());
        }
        return new TailStart(logIndex, positions, reader.readBoolean());
    }

    public void write(ByteWriter writer) {
        writer.writeVarLong(logIndex).writeVarLong(positions.size());
        positions.forEach((series, position) -> {
            series.write(writer);
            writer.writeVarLong(position);
        });
        writer.writeBoolean(endsAtCheckpoint);
    }

    /** Takes the positions of the series of events from {@code state}. */
    public TailStart withEvents(SegmentState state) {
        Map<SegmentSeries, Long> next = new HashMap<>(positions);
        state.endOffsets()
                .forEach((streamId, offset) -> next.put(new SegmentSeries(SegmentKind.EVENTS, streamId), offset));
        return new TailStart(logIndex, next, endsAtCheckpoint);
    }

    /** Returns the start after some events of {@code series}, or after all its other records up to {@code checkpointIndex}. */
    public TailStart advanceSeries(SegmentSeries series, long checkpointIndex) {
        if (series.hasEvents()) {
            return new TailStart(logIndex, positions, false);
        }
        Map<SegmentSeries, Long> next = new HashMap<>(positions);
        next.put(series, checkpointIndex);
        return new TailStart(logIndex, next, endsAtCheckpoint);
    }

    long getPosition(SegmentSeries series) {
        if (series.kind() == SegmentKind.OUTBOX) {
            return 0;
        }
        return positions.getOrDefault(series, series.hasEvents() ? 0 : logIndex);
    }
}
