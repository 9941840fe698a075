package com.nivaro.velocity.engine.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RecordLatchesTest {
    private final List<PendingWrite> holders = new ArrayList<>();
    private final RecordLatches latches = new RecordLatches(key -> 2L * key[0], holders::add);

    @Test
    void grantsOneKeyInArrivalOrder() {
        List<PendingWrite> writes = List.of(createWrite(0, 1), createWrite(0, 1), createWrite(0, 1));
        latches.addWrites(writes);
        for (PendingWrite write : writes) {
            assertThat(holders).containsExactly(write);
            releaseLatches(holders.removeFirst());
        }
        assertThat(holders).isEmpty();
    }

    @Test
    void sharesASnapshotKeyUntilAnExclusiveWriteWaits() {
        List<PendingWrite> writes = List.of(createWrite(1, 7), createWrite(1, 7), createWrite(0, 7), createWrite(1, 7));
        latches.addWrites(writes);
        assertThat(holders).isEqualTo(writes.subList(0, 2));
        releaseLatches(holders.removeFirst());
        releaseLatches(holders.removeFirst());
        assertThat(holders).containsExactly(writes.get(2));
        releaseLatches(holders.removeFirst());
        assertThat(holders).containsExactly(writes.get(3));
    }

    @Property(seed = "1", tries = 200)
    void neverSharesAnExclusiveKeyAndGrantsEveryWrite(@ForAll long seed) {
        holders.clear();
        SplittableRandom random = new SplittableRandom(seed);
        int submittedCount = 0;
        int releasedCount = 0;
        while (submittedCount < 40 || !holders.isEmpty()) {
            if (submittedCount < 40 && (holders.isEmpty() || random.nextInt(3) > 0)) {
                latches.addWrites(List.of(createWrite(
                        random.nextInt(2),
                        random.ints(0, 4).distinct().limit(random.nextInt(1, 3)).toArray())));
                submittedCount++;
            } else {
                releaseLatches(holders.remove(random.nextInt(holders.size())));
                releasedCount++;
            }
            List<Byte> heldKeys = holders.stream()
                    .flatMap(write -> Arrays.stream(write.keys))
                    .map(key -> key[0])
                    .toList();
            for (PendingWrite write : holders) {
                for (int index = 0; index < write.keys.length - write.snapshotCount; index++) {
                    assertThat(heldKeys).containsOnlyOnce(write.keys[index][0]);
                }
            }
        }
        assertThat(releasedCount).isEqualTo(submittedCount);
    }

    private void releaseLatches(PendingWrite write) {
        latches.releaseLatches(write.latches);
    }

    private static PendingWrite createWrite(int snapshotCount, int... keys) {
        return new PendingWrite(
                new Request(ByteWriter::new, 1, 0),
                new PreparedWrite() {
                    @Override
                    public int getSnapshotCount() {
                        return snapshotCount;
                    }

                    @Override
                    public byte[][] getRecordKeys() {
                        return Arrays.stream(keys)
                                .mapToObj(key -> new byte[] {(byte) key})
                                .toArray(byte[][]::new);
                    }

                    @Override
                    public void writeCommand(byte[][] stored, long timeMillis, ByteWriter entry) {
                        throw new UnsupportedOperationException();
                    }
                },
                0,
                false);
    }
}
