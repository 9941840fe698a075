package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries of some consecutive checkpoints. While a merge is incomplete, its output covers the fingerprints below
 * some bound, and its inputs, which follow it in {@link IndexState#runs}, cover the others.
 *
 * @param slices disjoint and ascending; a range without entries has none
 */
record Run(
        long id,
        long startFingerprint,
        long endFingerprint,
        AddressTable addresses,
        IdRanges idRanges,
        List<Slice> slices) {
    Run {
        slices = List.copyOf(slices);
        long previousEnd = 0;
        for (Slice slice : slices) {
            if (slice.startFingerprint() < previousEnd || slice.endFingerprint() > endFingerprint) {
                throw new MalformedDataException("%s is out of order in run id=%s".formatted(slice, id));
            }
            previousEnd = slice.endFingerprint();
        }
    }

    static Run read(ByteReader reader) {
        return new Run(
                reader.readLong(),
                reader.readCounter(),
                reader.readCounter(),
                AddressTable.read(reader),
                IdRanges.read(reader),
                reader.readList(Slice::read));
    }

    void write(ByteWriter writer) {
        writer.writeLong(id).writeVarLong(startFingerprint).writeVarLong(endFingerprint);
        addresses.write(writer);
        idRanges.write(writer);
        writer.writeList(slices, Slice::write);
    }

    boolean isMergeInput() {
        return startFingerprint > 0;
    }

    boolean isMergeOutput() {
        return endFingerprint < Fingerprinter.END;
    }

    long countLiveEntries(LongPredicate isDeleted) {
        return addresses
                .streamLiveExtents(isDeleted)
                .mapToLong(AddressTable.Extent::entryCount)
                .sum();
    }

    Run withStart(long fingerprint) {
        List<Slice> remaining = slices.stream()
                .filter(slice -> slice.endFingerprint() > fingerprint)
                .toList();
        return new Run(id, fingerprint, endFingerprint, addresses, idRanges, remaining);
    }

    Run withEnd(long fingerprint, @Nullable Slice addedSlice) {
        List<Slice> extended =
                Stream.concat(slices.stream(), Stream.ofNullable(addedSlice)).toList();
        return new Run(id, startFingerprint, fingerprint, addresses, idRanges, extended);
    }
}
