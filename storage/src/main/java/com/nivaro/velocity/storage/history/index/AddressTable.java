package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.history.segment.BlockAddress;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the blocks that a run refers to consecutively. An entry stores this ordinal, which is much shorter than a
 * block address. Immutable.
 */
final class AddressTable {
    /** The bits of an address above these name its segment. */
    static final int SEGMENT_SHIFT = BlockAddress.PAGE_BITS;

    /** Keeps sums of counts far from overflow. */
    private static final long MAX_EXTENT_ENTRY_COUNT = 1L << 40;

    private final List<Extent> extents;
    private final long[] firstAddresses;
    private final long[] firstOrdinals;
    private final long blockCount;

    /** The blocks of one segment, and the number of entries that were added for them. */
    record Extent(long firstAddress, long lastAddress, long entryCount) {
        long getSegmentId() {
            return firstAddress >>> SEGMENT_SHIFT;
        }

        Extent unite(Extent other) {
            return new Extent(
                    Math.min(firstAddress, other.firstAddress),
                    Math.max(lastAddress, other.lastAddress),
                    entryCount + other.entryCount);
        }
    }

    private AddressTable(List<Extent> extents) {
        this.extents = extents;
        firstAddresses = extents.stream().mapToLong(Extent::firstAddress).toArray();
        firstOrdinals = new long[extents.size()];
        long ordinal = 0;
        long previousSegmentId = -1;
        for (int i = 0; i < extents.size(); i++) {
            Extent extent = extents.get(i);
            if (extent.getSegmentId() <= previousSegmentId
                    || extent.lastAddress >>> SEGMENT_SHIFT != extent.getSegmentId()
                    || extent.entryCount < 1
                    || extent.entryCount > MAX_EXTENT_ENTRY_COUNT) {
                throw new MalformedDataException("%s is invalid or out of order".formatted(extent));
            }
            previousSegmentId = extent.getSegmentId();
            firstOrdinals[i] = ordinal;
            ordinal += extent.lastAddress - extent.firstAddress + 1;
        }
        blockCount = ordinal;
    }

    /** Returns a table with one extent for each segment of {@code extents}. */
    static AddressTable unite(Stream<Extent> extents) {
        Map<Long, Extent> extentsBySegment = new TreeMap<>();
        extents.forEach(extent -> extentsBySegment.merge(extent.getSegmentId(), extent, Extent::unite));
        return new AddressTable(List.copyOf(extentsBySegment.values()));
    }

    static AddressTable read(ByteReader reader) {
        return new AddressTable(reader.readList(each -> {
            long firstAddress = each.readCounter();
            return new Extent(firstAddress, firstAddress + each.readVarInt(), each.readCounter());
        }));
    }

    void write(ByteWriter writer) {
        writer.writeList(
                extents,
                (extent, target) -> target.writeVarLong(extent.firstAddress)
                        .writeVarLong(extent.lastAddress - extent.firstAddress)
                        .writeVarLong(extent.entryCount));
    }

    long getBlockCount() {
        return blockCount;
    }

    int getOrdinalBits() {
        return Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, blockCount - 1));
    }

    long countEntries() {
        return extents.stream().mapToLong(Extent::entryCount).sum();
    }

    Stream<Extent> streamLiveExtents(LongPredicate isDeleted) {
        return extents.stream().filter(extent -> !isDeleted.test(extent.firstAddress));
    }

    long getAddress(long ordinal) {
        int index = findFloorIndex(firstOrdinals, ordinal);
        return firstAddresses[index] + ordinal - firstOrdinals[index];
    }

    /** {@code address} must be in an extent. */
    long getOrdinal(long address) {
        int index = findFloorIndex(firstAddresses, address);
        return firstOrdinals[index] + address - firstAddresses[index];
    }

    /** Returns the mapping to the ordinals of {@code target}, whose extents contain this table's or lack their segments. */
    Translation createTranslation(AddressTable target, LongPredicate isDeleted) {
        long[] shifts = new long[extents.size()];
        for (int i = 0; i < shifts.length; i++) {
            long address = firstAddresses[i];
            shifts[i] = !isDeleted.test(address) && target.hasSegmentOf(address)
                    ? target.getOrdinal(address) - firstOrdinals[i]
                    : Long.MIN_VALUE;
        }
        return new Translation(firstOrdinals, shifts);
    }

    record Translation(long[] firstOrdinals, long[] shifts) {
        /** Returns a negative number for a block of a deleted segment. */
        long translateOrdinal(long ordinal) {
            return ordinal + shifts[findFloorIndex(firstOrdinals, ordinal)];
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof AddressTable that && extents.equals(that.extents);
    }

    @Override
    public int hashCode() {
        return extents.hashCode();
    }

    @Override
    public String toString() {
        return extents.toString();
    }

    /** Returns the index of the last element that is at most {@code value}, with no branch on the elements. */
    static int findFloorIndex(long[] ascending, long value) {
        int index = 0;
        for (int length = ascending.length; length > 1; length -= length >>> 1) {
            int half = length >>> 1;
            index += half & ~(int) ((value - ascending[index + half]) >> 63);
        }
        return index;
    }

    private boolean hasSegmentOf(long address) {
        return !extents.isEmpty()
                && extents.get(findFloorIndex(firstAddresses, address)).getSegmentId() == address >>> SEGMENT_SHIFT;
    }
}
