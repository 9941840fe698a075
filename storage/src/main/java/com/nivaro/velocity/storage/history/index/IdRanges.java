package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Covers the times of a run's UUIDv7 ids with a few ranges, so that a key outside them skips the run.
 *
 * @param ranges disjoint, in ascending order
 * @param untimedCount the number of keys without such an id
 */
record IdRanges(List<Range> ranges, long untimedCount) {
    static final int MAX_RANGE_COUNT = 16;

    /** Ids that are at most this far apart share a range. */
    private static final long JOIN_MILLIS = 1000;

    record Range(long firstMillis, long lastMillis, long idCount) {}

    static IdRanges read(ByteReader reader) {
        List<Range> ranges = reader.readList(each -> {
            long firstMillis = each.readCounter();
            return new Range(firstMillis, firstMillis + each.readCounter(), each.readCounter());
        });
        for (int i = 1; i < ranges.size(); i++) {
            if (ranges.get(i).firstMillis <= ranges.get(i - 1).lastMillis) {
                throw new MalformedDataException("id ranges overlap at index=" + i);
            }
        }
        return new IdRanges(ranges, reader.readCounter());
    }

    static IdRanges unite(List<IdRanges> parts) {
        return new IdRanges(
                reduceRanges(
                        parts.stream().flatMap(part -> part.ranges.stream()).toList()),
                parts.stream().mapToLong(IdRanges::untimedCount).sum());
    }

    void write(ByteWriter writer) {
        writer.writeList(
                        ranges,
                        (range, target) -> target.writeVarLong(range.firstMillis)
                                .writeVarLong(range.lastMillis - range.firstMillis)
                                .writeVarLong(range.idCount))
                .writeVarLong(untimedCount);
    }

    /** {@code idTime} is a result of {@link Fingerprinter#findIdTime}. */
    boolean mayContain(long idTime) {
        if (idTime == Fingerprinter.NO_ID_TIME) {
            return untimedCount > 0;
        }
        for (int i = ranges.size() - 1; i >= 0; i--) {
            Range range = ranges.get(i);
            if (idTime >= range.firstMillis) {
                return idTime <= range.lastMillis;
            }
        }
        return false;
    }

    /**
     * Keeps the gaps that are widest relative to their distance from the end of the range with the most ids. The gap
     * into which new ids fall thus survives any number of ids far in the future.
     */
    private static List<Range> reduceRanges(List<Range> unsorted) {
        List<Range> ranges = new ArrayList<>();
        unsorted.stream()
                .sorted(Comparator.comparingLong(Range::firstMillis))
                .forEach(range -> appendRange(
                        ranges,
                        range,
                        !ranges.isEmpty() && range.firstMillis - ranges.getLast().lastMillis <= JOIN_MILLIS));
        if (ranges.size() <= MAX_RANGE_COUNT) {
            return List.copyOf(ranges);
        }
        long pivotMillis = Collections.max(ranges, Comparator.comparingLong(Range::idCount)).lastMillis;
        Set<Integer> indexesAfterGaps = IntStream.range(1, ranges.size())
                .boxed()
                .sorted(Comparator.comparingDouble(index -> {
                    long gapStartMillis = ranges.get(index - 1).lastMillis;
                    return (Math.abs(gapStartMillis - pivotMillis) + 1.0)
                            / (ranges.get(index).firstMillis - gapStartMillis);
                }))
                .limit(MAX_RANGE_COUNT - 1)
                .collect(Collectors.toSet());
        List<Range> reduced = new ArrayList<>();
        for (int i = 0; i < ranges.size(); i++) {
            appendRange(reduced, ranges.get(i), i > 0 && !indexesAfterGaps.contains(i));
        }
        return List.copyOf(reduced);
    }

    private static void appendRange(List<Range> ranges, Range range, boolean joinsLast) {
        Range last = joinsLast ? ranges.removeLast() : new Range(range.firstMillis, range.lastMillis, 0);
        ranges.add(
                new Range(last.firstMillis, Math.max(last.lastMillis, range.lastMillis), last.idCount + range.idCount));
    }

    /** Collects id times in any order. It allocates only for an id that is far from the recent ones. */
    static final class Builder {
        private static final int MAX_PENDING_COUNT = 256;

        private final List<Range> pending = new ArrayList<>();
        private long firstMillis;
        private long lastMillis;
        private long idCount;
        private long untimedCount;

        void addIdTime(long idTime) {
            if (idTime == Fingerprinter.NO_ID_TIME) {
                untimedCount++;
                return;
            }
            if (idCount == 0 || idTime < firstMillis - JOIN_MILLIS || idTime > lastMillis + JOIN_MILLIS) {
                closeRange();
                firstMillis = idTime;
                lastMillis = idTime;
            }
            firstMillis = Math.min(firstMillis, idTime);
            lastMillis = Math.max(lastMillis, idTime);
            idCount++;
        }

        IdRanges buildRanges() {
            closeRange();
            return new IdRanges(reduceRanges(pending), untimedCount);
        }

        private void closeRange() {
            if (idCount > 0) {
                pending.add(new Range(firstMillis, lastMillis, idCount));
                idCount = 0;
            }
            if (pending.size() == MAX_PENDING_COUNT) {
                List<Range> reduced = reduceRanges(pending);
                pending.clear();
                pending.addAll(reduced);
            }
        }
    }
}
