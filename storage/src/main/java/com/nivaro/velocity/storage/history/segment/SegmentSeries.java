package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Comparator;

/** The segments of one kind and stream. Their addresses follow the order of the puts of each key. */
public record SegmentSeries(SegmentKind kind, int streamId) implements Comparable<SegmentSeries> {
    private static final Comparator<SegmentSeries> ORDER =
            Comparator.comparing(SegmentSeries::kind).thenComparingInt(SegmentSeries::streamId);

    public static SegmentSeries of(Segment segment) {
        return new SegmentSeries(segment.kind(), segment.streamId());
    }

    public static SegmentSeries read(ByteReader reader) {
        return new SegmentSeries(reader.readEnum(SegmentKind.class), reader.readVarInt());
    }

    public void write(ByteWriter writer) {
        writer.writeEnum(kind).writeVarLong(streamId);
    }

    public boolean hasEvents() {
        return kind == SegmentKind.EVENTS;
    }

    @Override
    public int compareTo(SegmentSeries other) {
        return ORDER.compare(this, other);
    }
}
