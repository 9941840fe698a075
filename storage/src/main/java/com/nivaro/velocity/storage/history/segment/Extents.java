package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/**
 * The extents of one segment, by rising address from 0. There are none below feature level 4. Older ones are merged, so their number
 * is logarithmic in the size of the segment. Immutable.
 */
public record Extents(List<Extent> list) {
    static final Extents NONE = new Extents(List.of());

    /** An extent starts a block, which leaves half a page unused. In a large segment it therefore has at least this size. */
    private static final int MIN_PAGE_COUNT = 64;

    /** A merged extent has at most this fraction of the pages after it, which bounds what a catch-up repeats. */
    private static final int SIZE_DIVISOR = 8;

    public Extents {
        list = List.copyOf(list);
    }

    /** Describes the records that a segment has from before its first checksum. */
    static Extents createUnchecked(long lastLogIndex) {
        return new Extents(List.of(new Extent(0, lastLogIndex, false, false, 0)));
    }

    static Extents read(ByteReader reader) {
        List<Extent> list = reader.readList(Extent::read);
        for (int index = 0; index < list.size(); index++) {
            int firstPage = list.get(index).firstPage();
            if (index == 0 ? firstPage != 0 : firstPage < list.get(index - 1).firstPage()) {
                throw new MalformedDataException(
                        "the extent with index=%s has firstPage=%s".formatted(index, firstPage));
            }
        }
        return new Extents(list);
    }

    void write(ByteWriter writer) {
        writer.writeList(list, Extent::write);
    }

    long sumChecksums() {
        return list.stream().mapToLong(Extent::checksum).sum();
    }

    /** Returns whether an append to a segment with {@code pageCount} complete pages starts an extent. */
    boolean isNextDue(int pageCount) {
        return list.isEmpty()
                || !list.getLast().hasChecksum()
                || pageCount - list.getLast().firstPage() >= Math.clamp(pageCount / SIZE_DIVISOR, 1, MIN_PAGE_COUNT);
    }

    /** Adds an empty extent at {@code firstPage}, and merges the earlier ones that are small for their distance from it. */
    Extents startNext(int firstPage) {
        List<Extent> merged = new ArrayList<>();
        for (int index = 0; index < list.size(); index++) {
            int endPage = index + 1 < list.size() ? list.get(index + 1).firstPage() : firstPage;
            if (!merged.isEmpty()
                    && merged.getLast().hasChecksum()
                    && (endPage - merged.getLast().firstPage()) * SIZE_DIVISOR <= firstPage - endPage) {
                merged.add(merged.removeLast().mergeNext(list.get(index)));
            } else {
                merged.add(list.get(index));
            }
        }
        merged.add(new Extent(firstPage, 0, false, true, 0));
        return new Extents(merged);
    }

    /** Adds records, whose hashes have the sum {@code checksum}, to the last extent. */
    Extents addRecords(long checksum, long lastLogIndex, boolean endsAtCheckpoint) {
        List<Extent> next = new ArrayList<>(list);
        next.add(next.removeLast().mergeNext(new Extent(0, lastLogIndex, endsAtCheckpoint, true, checksum)));
        return new Extents(next);
    }

    /** Adds {@code difference} to the checksum of the extent with the block at {@code pageIndex}, if it has one. */
    Extents adjustChecksum(int pageIndex, long difference) {
        int index = list.size() - 1;
        while (index >= 0 && list.get(index).firstPage() > pageIndex) {
            index--;
        }
        if (index < 0 || difference == 0 || !list.get(index).hasChecksum()) {
            return this;
        }
        List<Extent> next = new ArrayList<>(list);
        Extent extent = list.get(index);
        next.set(
                index,
                extent.mergeNext(new Extent(0, extent.lastLogIndex(), extent.endsAtCheckpoint(), true, difference)));
        return new Extents(next);
    }

    Extents dropChecksums() {
        return list.isEmpty()
                ? this
                : createUnchecked(
                        list.stream().mapToLong(Extent::lastLogIndex).max().orElseThrow());
    }
}
