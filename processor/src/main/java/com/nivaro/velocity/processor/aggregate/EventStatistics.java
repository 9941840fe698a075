package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The number and the time range of the events that a partition has aggregated for one stream. */
public final class EventStatistics {
    /** Earlier than every event, and the cutoff of a lifetime window. */
    public static final long NO_TIME = -1;

    private static final int MAX_SAMPLE_COUNT = 128;

    private long count;
    private long earliestTime = Long.MAX_VALUE;
    private long latestTime = NO_TIME;

    /** The times of every {@link #sampleInterval}th event after the first {@link #unsampledCount}. No answer depends on them. */
    private long[] sampleTimes = {};

    private int sampleCount;
    private long sampleInterval = 1;
    private long unsampledCount;

    public void addEvent(long time) {
        if (((count++ - unsampledCount) & (sampleInterval - 1)) == 0) {
            addSample(time);
        }
        earliestTime = Math.min(earliestTime, time);
        latestTime = Math.max(latestTime, time);
    }

    public long getCount() {
        return count;
    }

    public long getEarliestTime() {
        return earliestTime;
    }

    public long getLatestTime() {
        return latestTime;
    }

    public SchemaProgress.TimeSample getSample() {
        return new SchemaProgress.TimeSample(
                count - unsampledCount,
                Arrays.stream(sampleTimes, 0, sampleCount).boxed().toList());
    }

    void writeSample(ByteWriter section) {
        getSample().write(section.writeVarLong(sampleInterval));
    }

    /** Follows {@link #restoreCheckpoint}. */
    void restoreSample(ByteReader section) {
        sampleInterval = section.readCounter();
        SchemaProgress.TimeSample sample = SchemaProgress.TimeSample.read(section);
        if (Long.bitCount(sampleInterval) != 1 || sample.times().size() > MAX_SAMPLE_COUNT) {
            throw new MalformedDataException("a sample of event times has sampleInterval=%s and %s times"
                    .formatted(sampleInterval, sample.times().size()));
        }
        unsampledCount = count - sample.eventCount();
        sampleTimes = sample.times().stream().mapToLong(Long::longValue).toArray();
        sampleCount = sampleTimes.length;
    }

    public void writeCheckpoint(ByteWriter metadata) {
        metadata.writeVarLong(count).writeLong(earliestTime).writeLong(latestTime);
    }

    public void restoreCheckpoint(ByteReader metadata) {
        count = metadata.readVarLong();
        earliestTime = metadata.readLong();
        latestTime = metadata.readLong();
        unsampledCount = count;
    }

    private void addSample(long time) {
        if (sampleCount == MAX_SAMPLE_COUNT) {
            sampleCount /= 2;
            sampleInterval *= 2;
            IntStream.range(0, sampleCount).forEach(index -> sampleTimes[index] = sampleTimes[2 * index]);
        } else if (sampleCount == sampleTimes.length) {
            sampleTimes = Arrays.copyOf(sampleTimes, MAX_SAMPLE_COUNT);
        }
        sampleTimes[sampleCount++] = time;
    }
}
