package com.nivaro.velocity.processor.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.Requests;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TombstonesTest {
    private static final int KEY_COUNT = 3_000;

    @Test
    void containsExactlyTheAddedKeysOfEachStreamAlsoAfterDecoding() {
        Tombstones tombstones = Tombstones.EMPTY;
        for (int index = 0; index < KEY_COUNT; index += 3) {
            byte[] key = encodeKey(index);
            tombstones = tombstones.withEntry(new Tombstones.Entry(Tombstone.create(1, key, 0, key.length), index, 7));
        }
        ByteWriter encoded = new ByteWriter();
        tombstones.write(encoded);
        Tombstones decoded = Tombstones.read(new ByteReader(encoded.toByteArray()));

        assertThat(decoded.listEntries()).isEqualTo(tombstones.listEntries());
        for (Tombstones checked : List.of(tombstones, decoded)) {
            for (int index = 0; index < KEY_COUNT; index++) {
                assertThat(checked.containsKey(1, encodeKey(index), 0)).isEqualTo(index % 3 == 0);
                assertThat(checked.containsKey(0, encodeKey(index), 0)).isFalse();
            }
        }
    }

    @Test
    void comparesTheDigestsOfKeysWithOneHash() {
        byte[] key = encodeKey(1);
        Tombstone tombstone = Tombstone.create(0, key, 0, key.length);
        var collision = new Tombstone(0, tombstone.keyHash(), new byte[Tombstone.DIGEST_BYTES]);
        Tombstones earlier = Tombstones.EMPTY.withEntry(new Tombstones.Entry(collision, 1, 1));
        Tombstones later = earlier.withEntry(new Tombstones.Entry(tombstone, 2, 1));

        assertThat(earlier.containsKey(0, key, 0)).isFalse();
        assertThat(later.containsKey(0, key, 0)).isTrue();
    }

    @Test
    void addsAnEntryWithoutCopyingTheOthersOrChangingAnEarlierInstance() {
        List<Tombstones.Entry> entries = IntStream.range(0, 90_000)
                .mapToObj(index -> new Tombstones.Entry(
                        Tombstone.create(0, encodeKey(index), 0, encodeKey(index).length), index, 7))
                .toList();
        Tombstones earlier = new Tombstones(entries.subList(0, 89_000));
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        Tombstones later = earlier;
        for (Tombstones.Entry entry : entries.subList(89_000, 90_000)) {
            later = later.withEntry(entry);
        }
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(4_000_000);

        Tombstones branch = earlier.withEntry(entries.getLast());
        assertThat(later.listEntries()).isEqualTo(entries);
        assertThat(later.countAfter(88_999)).isEqualTo(1_000);
        assertThat(earlier.containsKey(0, encodeKey(89_000), 0)).isFalse();
        assertThat(branch.containsKey(0, encodeKey(89_000), 0)).isFalse();
        assertThat(branch.containsKey(0, encodeKey(89_999), 0)).isTrue();
    }

    private static byte[] encodeKey(int index) {
        return Requests.encodeText("card-" + index);
    }
}
