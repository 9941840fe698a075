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
 * @param logIndex the store has the records of each series up to this log entry
 * @param positions the log index that replaces {@code logIndex} for a series
 */
public record TailStart(long logIndex, Map<SegmentSeries, Long> positions) {
    private static final long NO_RECORDS = -1;

    public TailStart {
        positions = Collections.unmodifiableMap(new TreeMap<>(positions));
    }

    /** Returns the start after {@code kept}, which are some segments of the checkpoint with {@code logIndex} and {@code complete}. */
    public static TailStart findAfter(long logIndex, SegmentState complete, SegmentState kept) {
        Map<SegmentSeries, Long> positions = new HashMap<>();
        complete.segments().stream()
                .filter(segment -> kept.findSegment(segment.id()) == null)
                .forEach(segment -> positions.put(SegmentSeries.of(segment), 0L));
        for (Segment segment : kept.segments()) {
            segment.extents().list().stream()
                    .filter(Extent::endsAtCheckpoint)
                    .forEach(extent -> positions.replace(SegmentSeries.of(segment), extent.lastLogIndex()));
        }
        return new TailStart(logIndex, positions);
    }

    public static TailStart read(ByteReader reader) {
        long logIndex = reader.readCounter();
        Map<SegmentSeries, Long> positions = new HashMap<>();
        for (int count = reader.readCount(); count > 0; count--) {
            positions.put(SegmentSeries.read(reader), reader.readCounter());
        }
        // Only release 0.4.0 gives this flag a meaning.
        reader.readBoolean();
        return new TailStart(logIndex, positions);
    }

    public void write(ByteWriter writer) {
        writer.writeVarLong(logIndex).writeVarLong(positions.size());
        positions.forEach((series, position) -> {
            series.write(writer);
            writer.writeVarLong(position);
        });
        writer.writeBoolean(false);
    }

    /** Returns the start after all records of {@code series} up to {@code lastLogIndex}. */
    public TailStart advanceSeries(SegmentSeries series, long lastLogIndex) {
        Map<SegmentSeries, Long> next = new HashMap<>(positions);
        next.put(series, lastLogIndex);
        return new TailStart(logIndex, next);
    }

    long getPosition(SegmentSeries series) {
        return series.kind() == SegmentKind.OUTBOX ? NO_RECORDS : positions.getOrDefault(series, logIndex);
    }
}
