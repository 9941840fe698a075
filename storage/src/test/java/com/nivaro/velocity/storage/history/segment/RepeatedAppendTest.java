package com.nivaro.velocity.storage.history.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepeatedAppendTest {
    /** Sealing writes the first page of a small segment, and loading the dictionary for the next one reads that page. */
    @Test
    void readsNoFileOfAFailedAttempt(@TempDir Path directory) throws IOException {
        try (var fixture = new SegmentFixture(directory, SegmentOptions.DEFAULT)) {
            var events = new TestEvents();
            fixture.appendRecords(List.of(events.createEvent(1, 1, 1)));
            fixture.reopenStore();
            Path file = directory.resolve(
                    fixture.store.getState().segments().getFirst().file().getName());
            assertThat(file).doesNotExist();
            List<TestRecord> records = List.of(events.createEvent(1, 2, 1));

            fixture.store.prepareSeal(_ -> true, SegmentFixture.PACER);
            try (SegmentAppender appender =
                    fixture.store.beginAppend(1000, SegmentFixture.createSink((_, _) -> {}), SegmentFixture.PACER)) {
                SegmentFixture.addRecords(appender, records);
                appender.prepare();
            }
            fixture.store.discardPrepared();
            // An obsolete file can be truncated or reused.
            Files.delete(Files.write(file, new byte[0]));

            fixture.store.prepareSeal(_ -> true, SegmentFixture.PACER);
            fixture.appendRecords(records);
            fixture.assertValues(2);
        }
    }
}
