package com.nivaro.velocity.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.checker.ExpectedToFail;
import com.nivaro.velocity.offline.export.ExportColumns;
import com.nivaro.velocity.offline.export.Exporter;
import com.nivaro.velocity.offline.export.HistorySource;
import com.nivaro.velocity.offline.table.TableFile;
import com.nivaro.velocity.offline.table.TableFormat;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.HistoryPage;
import com.nivaro.velocity.protocol.frame.HistoryRequestBody;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Exports partitions that are given as the log times of their events. */
class ExporterTest {
    private static final StreamDefinition STREAM =
            Schema.parse("""
                    streams:
                      charges:
                        fields: {card: string}
                        primary_key: card
                        aggregates: {card: {count: {function: count, window: 1h}}}
                    """, "schema").getStreams().getFirst();

    @TempDir
    Path directory;

    private final List<String> messages = new ArrayList<>();

    /** Has one event per page. From the second count of the erasures on, each count erases the next partition's key. */
    private static final class Source implements HistorySource {
        private final long[][] logTimes;
        private final boolean erasesKeys;
        private volatile int erasureCount = -1;

        Source(boolean erasesKeys, long[]... logTimes) {
            this.erasesKeys = erasesKeys;
            this.logTimes = logTimes;
        }

        @Override
        public int getPartitionCount() {
            return logTimes.length;
        }

        @Override
        public long getLastOffset(int partition) {
            return logTimes[partition].length;
        }

        @Override
        public synchronized long countErasures(int streamId) {
            erasureCount = erasesKeys ? erasureCount + 1 : 0;
            return erasureCount;
        }

        @Override
        public HistoryPage readPage(int partition, HistoryRequestBody request) {
            long offset = request.afterOffset() + 1;
            var records = new ByteWriter();
            if (partition >= erasureCount) {
                long time = logTimes[partition][(int) offset - 1];
                int prefixOffset = records.beginLengthPrefix();
                records.writeVarLong(offset).writeVarLong(time).writeByte(HistoryPage.FLAG_EVENT);
                PackedText.write(records, "e" + offset);
                PackedText.write(records, "c" + partition);
                records.writeVarLong(time).writeInt(0).endLengthPrefix(prefixOffset);
            }
            return new HistoryPage(offset, new byte[0], records.toByteArray(), erasureCount);
        }
    }

    @Test
    void ordersTheRowsAfterARepairOfTheClocksByLogTime() throws IOException {
        var source = new Source(
                false, new long[] {1, 901, 902, 10, 40, 70}, new long[] {903, 20, 50, 950, 80}, new long[] {2, 30, 60});

        assertThat(exportLogTimes(source))
                .containsExactly(1L, 2L, 901L, 902L, 10L, 903L, 20L, 30L, 40L, 50L, 60L, 70L, 950L, 80L);
    }

    @Test
    void startsAnewOnceForAnErasureAndReportsALaterOne() throws IOException {
        var source = new Source(true, new long[] {1, 4}, new long[] {2, 5}, new long[] {3, 6});

        assertThat(exportLogTimes(source)).doesNotContain(1L, 4L).contains(3L, 6L);
        assertThat(messages).hasSize(2).last().asString().contains("the file may have rows of them");
    }

    @Test
    @ExpectedToFail(message = "a key of a later erasure")
    void leavesOutEveryKeyThatIsErasedBeforeItEnds() throws IOException {
        var source = new Source(true, new long[] {1, 4}, new long[] {2, 5}, new long[] {3, 6});

        assertThat(exportLogTimes(source)).as("a key of a later erasure").doesNotContain(2L, 5L);
    }

    private List<Long> exportLogTimes(HistorySource source) throws IOException {
        var columns = new ExportColumns(STREAM.toDescriptor(), STREAM, "", 0, _ -> true);
        TableFormat format = TableFormat.Name.JSONL.createFormat(columns.getColumns());
        Path path = directory.resolve("export.jsonl");
        try (var file = new TableFile(path, format, "", false)) {
            var options = new Exporter.Options(0, 0, Long.MAX_VALUE, 0);
            new Exporter(source, options, columns, format, file, (_, _) -> {}, messages::add).exportRows();
            file.completeFile();
        }
        return Files.readAllLines(path).stream()
                .map(line -> JsonMapper.shared().readTree(line).get("_log_time").asLong())
                .toList();
    }
}
