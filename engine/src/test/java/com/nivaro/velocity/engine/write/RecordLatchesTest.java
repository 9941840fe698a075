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
    private final RecordLatches latches = new RecordLatches(holders::add);

    @Test
    void grantsOneKeyInArrivalOrder() {
        List<PendingWrite> writes = List.of(createWrite(1), createWrite(1), createWrite(1));
        writes.forEach(latches::acquire);
        for (PendingWrite write : writes) {
            assertThat(holders).containsExactly(write);
            latches.release(holders.removeFirst());
        }
        assertThat(holders).isEmpty();
    }

    @Property(seed = "1", tries = 200)
    void neverSharesAKeyAndGrantsEveryWrite(@ForAll long seed) {
        holders.clear();
        SplittableRandom random = new SplittableRandom(seed);
        int submittedCount = 0;
        int releasedCount = 0;
        while (submittedCount < 40 || !holders.isEmpty()) {
            if (submittedCount < 40 && (holders.isEmpty() || random.nextInt(3) > 0)) {
                latches.acquire(createWrite(
                        random.ints(0, 4).distinct().limit(random.nextInt(1, 3)).toArray()));
                submittedCount++;
            } else {
                latches.release(holders.remove(random.nextInt(holders.size())));
                releasedCount++;
            }
            assertThat(holders.stream().flatMap(write -> Arrays.stream(write.keys)))
                    .doesNotHaveDuplicates();
        }
        assertThat(releasedCount).isEqualTo(submittedCount);
    }

    private static PendingWrite createWrite(int... keys) {
        return new PendingWrite(
                new Request(ByteWriter::new, 1, 0),
                new PreparedWrite() {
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
