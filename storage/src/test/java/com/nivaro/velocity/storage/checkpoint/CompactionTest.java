package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.storage.file.Pacer;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.Statistics;
import org.rocksdb.TickerType;

@Tag("extended")
class CompactionTest {
    private static final int CHECKPOINT_COUNT = 1500;
    private static final int RECORD_COUNT = 200;

    @Test
    void rewritesARecordAboutOncePerTenfoldGrowth(@TempDir Path directory) throws Exception {
        RocksLibrary.loadLibrary();
        Path file = directory.resolve("checkpoint.sst");
        long ingestedBytes = 0;
        try (var resources = new RocksResources(new CheckpointOptions(8 << 20, 2, 1L << 40, 1L << 40), false);
                var statistics = new Statistics();
                var options = new Options(resources.getOptions());
                var ingestOptions = new IngestExternalFileOptions();
                RocksDB database = RocksDB.open(
                        options.setCreateIfMissing(true).setStatistics(statistics),
                        directory.resolve("records").toString())) {
            for (int sequence = 1; sequence <= CHECKPOINT_COUNT; sequence++) {
                writeRecordFile(options, file, sequence);
                ingestedBytes += Files.size(file);
                database.ingestExternalFile(List.of(file.toString()), ingestOptions.setMoveFiles(true));
                // Waits for the compaction that the ingestion has scheduled.
                database.pauseBackgroundWork();
                database.continueBackgroundWork();
            }
            assertThat(statistics.getTickerCount(TickerType.COMPACT_WRITE_BYTES))
                    .isBetween(ingestedBytes, 4 * ingestedBytes);
        }
    }

    private static void writeRecordFile(Options options, Path file, int sequence) throws Exception {
        try (var writer = new RecordFileWriter(options, new IndexExpiry(0, null), new Pacer(Long.MAX_VALUE))) {
            writer.openFile(file, sequence);
            for (int index = 0; index < RECORD_COUNT; index++) {
                writer.addRecord(
                        ByteBuffer.allocate(8).putInt(index).putInt(sequence).array(), new byte[100]);
            }
            writer.finishFile();
        }
    }
}
