package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.memory.RawMemory;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Collects the keys of one run off the heap, in 32 bytes each. Reusable and not thread-safe. */
public final class RunBuilder implements AutoCloseable {
    private static final int ENTRY_BYTES = 2 * Long.BYTES;
    private static final int MIN_CAPACITY = 1 << 10;
    /** The sort first splits the entries into buckets of about this size, which fit in the CPU's cache. */
    private static final int BUCKET_ENTRY_COUNT = 1 << 12;

    private final Long2ObjectHashMap<OpenExtent> extents = new Long2ObjectHashMap<>();
    private final SliceWriter.Buffers buffers = new SliceWriter.Buffers();
    private @Nullable Fingerprinter fingerprinter;
    private IdRanges.Builder idRanges = new IdRanges.Builder();
    /** Has {@code capacity} entries in the order of addition, then as many in the order of their buckets. */
    private MemorySegment memory = MemorySegment.NULL;

    private @Nullable OpenExtent lastExtent;
    private int capacity;
    private int entryCount;
    private int[] binOffsets = {};
    private long[] sortedFingerprints = {};
    private long[] sortedOrdinals = {};

    private static final class OpenExtent {
        long firstAddress = Long.MAX_VALUE;
        long lastAddress;
        long entryCount;
    }

    /** Starts an empty run for the index that has {@code newFingerprinter}. */
    public void reset(Fingerprinter newFingerprinter) {
        fingerprinter = newFingerprinter;
        entryCount = 0;
        extents.clear();
        lastExtent = null;
        idRanges = new IdRanges.Builder();
    }

    /** Adds keys in any order. A later version of a key must not have a lower {@code address}. */
    public void addKey(byte[] array, int offset, int length, long address) {
        addEntry(registerKey(array, offset, length), address);
    }

    /** The first half of {@link #addKey}, for a key whose address is not known yet. Returns its fingerprint. */
    public long registerKey(byte[] array, int offset, int length) {
        registerIdTime(Fingerprinter.findIdTime(array, offset, length));
        return getFingerprinter().computeFingerprint(array, offset, length);
    }

    public int getEntryCount() {
        return entryCount;
    }

    /** Frees the memory. The builder can be used again after {@link #reset}. */
    @Override
    public void close() {
        if (capacity > 0) {
            NativeMemory.free(memory);
        }
        capacity = 0;
        entryCount = 0;
    }

    void registerIdTime(long idTime) {
        idRanges.addIdTime(idTime);
    }

    /** {@code fingerprint} must be a result of {@link #registerKey} since the last {@link #reset}. */
    public void addEntry(long fingerprint, long address) {
        if (address >>> 62 != 0 || fingerprint >>> Fingerprinter.BITS != 0) {
            throw new IllegalArgumentException(
                    "fingerprint=%s or address=%s is out of range".formatted(fingerprint, address));
        }
        if (entryCount == capacity) {
            growMemory();
        }
        putEntry(entryCount++, fingerprint, address);
        OpenExtent extent = lastExtent;
        if (extent == null || (address ^ extent.firstAddress) >>> AddressTable.SEGMENT_SHIFT != 0) {
            extent = extents.computeIfAbsent(address >>> AddressTable.SEGMENT_SHIFT, (long _) -> new OpenExtent());
            lastExtent = extent;
        }
        extent.firstAddress = Math.min(extent.firstAddress, address);
        extent.lastAddress = Math.max(extent.lastAddress, address);
        extent.entryCount++;
    }

    Fingerprinter getFingerprinter() {
        return Objects.requireNonNull(fingerprinter, "reset was not called");
    }

    /** Writes a run of one slice. There must be an entry. */
    Run writeRun(Path directory, long salt, Pacer pacer) throws IOException {
        AddressTable addresses = AddressTable.unite(extents.values().stream()
                .map(extent -> new AddressTable.Extent(extent.firstAddress, extent.lastAddress, extent.entryCount)));
        var target = new SliceWriter.Target(directory, salt, 0, Fingerprinter.END, addresses, entryCount);
        try (var writer = new SliceWriter(target, buffers, pacer)) {
            int bucketBits = Integer.SIZE - Integer.numberOfLeadingZeros(entryCount / BUCKET_ENTRY_COUNT);
            int start = 0;
            for (int end : fillBuckets(bucketBits, addresses)) {
                sortBucket(start, end - start, bucketBits);
                writeSortedEntries(end - start, writer);
                start = end;
            }
            Slice slice = Objects.requireNonNull(writer.finishSlice());
            return new Run(salt, 0, Fingerprinter.END, addresses, idRanges.buildRanges(), List.of(slice));
        }
    }

    /** Returns the end of each bucket. */
    private int[] fillBuckets(int bucketBits, AddressTable addresses) {
        int shift = Fingerprinter.BITS - bucketBits;
        int[] offsets = new int[1 << bucketBits];
        for (int i = 0; i < entryCount; i++) {
            offsets[(int) (getFingerprint(i) >>> shift)]++;
        }
        convertCountsToOffsets(offsets, offsets.length);
        long segmentId = -1;
        long ordinalShift = 0;
        for (int i = 0; i < entryCount; i++) {
            long fingerprint = getFingerprint(i);
            long address = getValue(i);
            if (address >>> AddressTable.SEGMENT_SHIFT != segmentId) {
                segmentId = address >>> AddressTable.SEGMENT_SHIFT;
                ordinalShift = addresses.getOrdinal(address) - address;
            }
            int index = offsets[(int) (fingerprint >>> shift)]++;
            putEntry((long) capacity + index, fingerprint, address + ordinalShift);
        }
        return offsets;
    }

    /** A counting sort by the next bits leaves an insertion sort little to do, because fingerprints are uniform. */
    private void sortBucket(int start, int count, int bucketBits) {
        int binBits = Integer.SIZE - Integer.numberOfLeadingZeros(count) + 1;
        int shift = Math.max(0, Fingerprinter.BITS - bucketBits - binBits);
        int binMask = (1 << binBits) - 1;
        if (binOffsets.length <= binMask) {
            binOffsets = new int[binMask + 1];
            sortedFingerprints = new long[binOffsets.length / 2];
            sortedOrdinals = new long[binOffsets.length / 2];
        }
        long firstIndex = (long) capacity + start;
        Arrays.fill(binOffsets, 0, binMask + 1, 0);
        for (int i = 0; i < count; i++) {
            binOffsets[(int) (getFingerprint(firstIndex + i) >>> shift) & binMask]++;
        }
        convertCountsToOffsets(binOffsets, binMask + 1);
        for (int i = 0; i < count; i++) {
            long fingerprint = getFingerprint(firstIndex + i);
            int index = binOffsets[(int) (fingerprint >>> shift) & binMask]++;
            sortedFingerprints[index] = fingerprint;
            sortedOrdinals[index] = getValue(firstIndex + i);
        }
        for (int i = 1; i < count; i++) {
            long fingerprint = sortedFingerprints[i];
            long ordinal = sortedOrdinals[i];
            int index = i;
            for (; index > 0 && sortedFingerprints[index - 1] > fingerprint; index--) {
                sortedFingerprints[index] = sortedFingerprints[index - 1];
                sortedOrdinals[index] = sortedOrdinals[index - 1];
            }
            sortedFingerprints[index] = fingerprint;
            sortedOrdinals[index] = ordinal;
        }
    }

    private void writeSortedEntries(int count, SliceWriter writer) throws IOException {
        for (int start = 0; start < count; ) {
            int end = start + 1;
            while (end < count && sortedFingerprints[end] == sortedFingerprints[start]) {
                end++;
            }
            if (end - start > 1) {
                Arrays.sort(sortedOrdinals, start, end);
            }
            for (int i = end - 1; i >= start; i--) {
                writer.addEntry(sortedFingerprints[i], sortedOrdinals[i]);
            }
            start = end;
        }
    }

    private static void convertCountsToOffsets(int[] counts, int length) {
        int offset = 0;
        for (int i = 0; i < length; i++) {
            int count = counts[i];
            counts[i] = offset;
            offset += count;
        }
    }

    private void growMemory() {
        int newCapacity = Math.max(MIN_CAPACITY, Math.multiplyExact(capacity, 2));
        MemorySegment grown = NativeMemory.allocateZeroed(2L * newCapacity * ENTRY_BYTES);
        if (capacity > 0) {
            // One large copy would delay a safepoint. Both capacities are multiples of the step.
            long stepBytes = (long) MIN_CAPACITY * ENTRY_BYTES;
            for (long offset = 0; offset < (long) capacity * ENTRY_BYTES; offset += stepBytes) {
                MemorySegment.copy(memory, offset, grown, offset, stepBytes);
            }
            NativeMemory.free(memory);
        }
        memory = grown;
        capacity = newCapacity;
    }

    private void putEntry(long index, long fingerprint, long value) {
        RawMemory.putLong(memory.address() + index * ENTRY_BYTES, fingerprint);
        RawMemory.putLong(memory.address() + index * ENTRY_BYTES + Long.BYTES, value);
    }

    private long getFingerprint(long index) {
        return RawMemory.getLong(memory.address() + index * ENTRY_BYTES);
    }

    private long getValue(long index) {
        return RawMemory.getLong(memory.address() + index * ENTRY_BYTES + Long.BYTES);
    }
}
