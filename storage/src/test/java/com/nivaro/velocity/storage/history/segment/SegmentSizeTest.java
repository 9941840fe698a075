package com.nivaro.velocity.storage.history.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Stores the records that the processor really puts. It fails if one of their formats changes to a form that has no
 * columns. The counts of cards and merchants are scaled down with the events, so ordinals are about 9 bits shorter here.
 */
@Tag("extended")
class SegmentSizeTest {
    private static final int EVENT_COUNT = 50_000;
    private static final double INDEX_ENTRY_BYTES = 7.2;

    @TempDir
    Path directory;

    @ParameterizedTest(name = "guarded {0}, {1}")
    @CsvSource({
        "false, RANDOM_UUID, 36",
        "false, UUID_V7, 30",
        "false, SEQUENTIAL, 22",
        "false, HEXADECIMAL_64, 54",
        "true, RANDOM_UUID, 42"
    })
    void storesAnEventWithItsRefundsAndIndexEntriesCompactly(
            boolean isGuarded, PaymentTraffic.IdFormat idFormat, double maxBytes) throws IOException {
        try (var traffic = new PaymentTraffic(new PaymentTraffic.Shape(isGuarded, idFormat, 3000, 3000, 0));
                var fixture = new SegmentFixture(directory, SegmentOptions.DEFAULT)) {
            for (int checkpoint = 0; checkpoint < 2; checkpoint++) {
                fixture.appendRecords(traffic.runCheckpoint(EVENT_COUNT / 2));
            }
            assertThat((fixture.countStoredBytes() + INDEX_ENTRY_BYTES * fixture.indexEntryCount) / EVENT_COUNT)
                    .isLessThan(maxBytes);
            fixture.assertValues(300);
        }
    }
}
