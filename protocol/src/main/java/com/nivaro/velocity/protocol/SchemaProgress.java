package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;

/**
 * How far one replica is with the schema: the answer to {@code READ_SCHEMA_PROGRESS}.
 *
 * @param streams by id
 * @param purgedStreamIds the streams of which retention has deleted events
 * @param awaitedAggregates those of a pending version that keep it from serving
 * @param expiries by stream id
 * @param erasedTimes by stream id, the latest time that an erased event can have, or {@link #NO_ERASURE}; empty from release 0.4.0
 * @param timeSamples by stream id; empty from release 0.4.0
 */
public record SchemaProgress(
        long version,
        List<Stream> streams,
        SchemaReadiness readiness,
        List<Integer> purgedStreamIds,
        List<AwaitedAggregate> awaitedAggregates,
        List<Expiry> expiries,
        List<Long> erasedTimes,
        List<TimeSample> timeSamples) {
    public static final long NO_ERASURE = -1;
    /** The {@code completionTime} of an aggregate that time alone does not complete, or whose sources are not known yet. */
    public static final long NEVER = Long.MAX_VALUE;

    /**
     * One stream in one partition.
     *
     * @param eventCount since the stream was created
     * @param timeSpanMillis from the earliest to the latest time of those events
     * @param pendingEventCount the events that a running backfill has not passed
     * @param keyCounts the keys with window state, by key index
     */
    public record Stream(
            long eventCount,
            long timeSpanMillis,
            boolean isBackfilling,
            long pendingEventCount,
            List<Long> keyCounts,
            List<IncompleteAggregate> incompleteAggregates) {
        static Stream read(ByteReader reader) {
            return new Stream(
                    reader.readVarLong(),
                    reader.readVarLong(),
                    reader.readBoolean(),
                    reader.readVarLong(),
                    reader.readList(ByteReader::readVarLong),
                    reader.readList(IncompleteAggregate::read));
        }

        void write(ByteWriter writer) {
            writer.writeVarLong(eventCount)
                    .writeVarLong(timeSpanMillis)
                    .writeBoolean(isBackfilling)
                    .writeVarLong(pendingEventCount);
            writer.writeList(keyCounts, (count, out) -> out.writeVarLong(count));
            writer.writeList(incompleteAggregates, IncompleteAggregate::write);
        }
    }

    /** An aggregate that lacks events. Its window excludes them from about {@code completionTime}, in epoch milliseconds. */
    public record IncompleteAggregate(String keyName, String name, long completionTime) {
        static IncompleteAggregate read(ByteReader reader) {
            return new IncompleteAggregate(reader.readString(), reader.readString(), reader.readVarLong());
        }

        void write(ByteWriter writer) {
            writer.writeString(keyName).writeString(name).writeVarLong(completionTime);
        }
    }

    /** An incomplete aggregate of a pending version. */
    public record AwaitedAggregate(String streamName, IncompleteAggregate aggregate) {
        static AwaitedAggregate read(ByteReader reader) {
            return new AwaitedAggregate(reader.readString(), IncompleteAggregate.read(reader));
        }

        void write(ByteWriter writer) {
            aggregate.write(writer.writeString(streamName));
        }
    }

    /**
     * What retentions, including earlier ones, have expired of one stream at {@code asOf}.
     *
     * @param expiredTime the event time up to which events have expired
     * @param earliestTime that of any event that the partition has aggregated, or {@link Long#MAX_VALUE}
     */
    public record Expiry(long asOf, long expiredTime, long earliestTime) {
        static Expiry read(ByteReader reader) {
            return new Expiry(reader.readLong(), reader.readLong(), reader.readLong());
        }

        void write(ByteWriter writer) {
            writer.writeLong(asOf).writeLong(expiredTime).writeLong(earliestTime);
        }
    }

    /** The times of evenly spaced events among the last {@code eventCount} of one stream. */
    public record TimeSample(long eventCount, List<Long> times) {
        public static TimeSample read(ByteReader reader) {
            return new TimeSample(reader.readCounter(), reader.readList(ByteReader::readCounter));
        }

        public void write(ByteWriter writer) {
            writer.writeVarLong(eventCount).writeList(times, (time, out) -> out.writeVarLong(time));
        }
    }

    public static SchemaProgress read(ByteReader reader) {
        return new SchemaProgress(
                reader.readVarLong(),
                reader.readList(Stream::read),
                SchemaReadiness.read(reader),
                reader.readList(ByteReader::readVarInt),
                reader.readList(AwaitedAggregate::read),
                reader.readList(Expiry::read),
                reader.hasRemaining() ? reader.readList(ByteReader::readSignedVarLong) : List.of(),
                reader.hasRemaining() ? reader.readList(TimeSample::read) : List.of());
    }

    public void write(ByteWriter writer) {
        readiness.write(writer.writeVarLong(version).writeList(streams, Stream::write));
        writer.writeList(purgedStreamIds, (streamId, out) -> out.writeVarLong(streamId))
                .writeList(awaitedAggregates, AwaitedAggregate::write)
                .writeList(expiries, Expiry::write)
                .writeList(erasedTimes, (time, out) -> out.writeSignedVarLong(time))
                .writeList(timeSamples, TimeSample::write);
    }
}
