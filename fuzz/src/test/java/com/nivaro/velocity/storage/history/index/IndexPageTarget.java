package com.nivaro.velocity.storage.history.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decodes the input as the content of an entry page whose checksum is valid. */
public final class IndexPageTarget implements FuzzTarget {
    private static final AddressTable ADDRESSES = AddressTable.unite(Stream.of(new AddressTable.Extent(7, 1006, 1)));

    private final EntryPage entries = new EntryPage();

    @Override
    public List<byte[]> createSeeds() {
        var random = new SplittableRandom(1);
        long[] fingerprints =
                random.longs(600, 0, Fingerprinter.END >>> 10).sorted().toArray();
        long[] ordinals = random.longs(600, 0, ADDRESSES.getBlockCount()).toArray();
        return IntStream.of(0, 1, 5, 600)
                .mapToObj(count -> encodePage(fingerprints, ordinals, count))
                .toList();
    }

    @Override
    public void runInput(byte[] input) {
        if (!entries.tryDecode(Arrays.copyOf(input, PageFile.createPage().length), ADDRESSES, 0, Fingerprinter.END)) {
            return;
        }
        long[] fingerprints = Arrays.copyOf(entries.fingerprints, entries.entryCount);
        long[] ordinals = Arrays.copyOf(entries.ordinals, entries.entryCount);
        assertThat(fingerprints).isSorted();
        assertThat(Arrays.stream(fingerprints)).allMatch(each -> each >= 0 && each < Fingerprinter.END);
        assertThat(Arrays.stream(ordinals)).allMatch(each -> each >= 0 && each < ADDRESSES.getBlockCount());
        int count = EntryPage.countFittingEntries(fingerprints, 0, fingerprints.length, ADDRESSES.getOrdinalBits());
        assertThat(entries.tryDecode(encodePage(fingerprints, ordinals, count), ADDRESSES, 0, Fingerprinter.END))
                .isTrue();
        assertThat(Arrays.copyOf(entries.fingerprints, entries.entryCount))
                .isEqualTo(Arrays.copyOf(fingerprints, count));
        assertThat(Arrays.copyOf(entries.ordinals, entries.entryCount)).isEqualTo(Arrays.copyOf(ordinals, count));
    }

    private static byte[] encodePage(long[] fingerprints, long[] ordinals, int count) {
        byte[] page = PageFile.createPage();
        EntryPage.encodePage(page, fingerprints, ordinals, 0, count, ADDRESSES.getOrdinalBits(), Fingerprinter.END);
        return page;
    }
}
