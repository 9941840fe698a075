package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes a partition's directory as release 0.1.0 did, with the content of a {@link StoreFixture}. */
final class V010StoreWriter {
    private static final Pacer UNPACED = new Pacer(Long.MAX_VALUE);

    private V010StoreWriter() {}

    /** The records of the last checkpoint are not yet ingested, as after a crash. */
    static void writePartition(Path root, int recordCount, long lastIndex) throws IOException, RocksDBException {
        writePartition(root, recordCount, lastIndex, List.of());
    }

    /** Each checkpoint also puts {@code otherRecords}. */
    static void writePartition(Path root, int recordCount, long lastIndex, List<Map.Entry<byte[], byte[]>> otherRecords)
            throws IOException, RocksDBException {
        Path store = Files.createDirectories(root.resolve("store-1"));
        RocksDB.loadLibrary();
        try (var options = new Options();
                var ingestOptions = new IngestExternalFileOptions();
                RocksDB database = RocksDB.open(
                        options.setCreateIfMissing(true)
                                .setCompactionStyle(CompactionStyle.UNIVERSAL)
                                .setCompressionType(CompressionType.NO_COMPRESSION)
                                .setDisableAutoCompactions(true)
                                .setNumLevels(1),
                        store.resolve("records").toString())) {
            for (long index = 1; index <= lastIndex; index++) {
                Path table = store.resolve("records-" + index + ".sst");
                writeTable(table, options, recordCount, index, otherRecords);
                if (index < lastIndex) {
                    database.ingestExternalFile(List.of(table.toString()), ingestOptions.setMoveFiles(true));
                }
            }
        }
        List<Long> windowIndexes = LongStream.rangeClosed(
                        Math.max(1, lastIndex - StoreFixture.WINDOW_COUNT + 1), lastIndex)
                .boxed()
                .toList();
        for (long index : windowIndexes) {
            ChunkFile.writeChunks(store.resolve("window-" + index), List.of(StoreFixture.encodeIndex(index)), UNPACED);
        }
        byte[] lastValue = StoreFixture.encodeIndex(lastIndex);
        var manifest = new ByteWriter().writeInt(1).writeVarLong(0).writeVarLong(1);
        manifest.writeVarLong(lastIndex).writeVarLong(lastIndex);
        manifest.writeList(
                windowIndexes, (index, out) -> out.writeVarLong(index).writeLong(index + StoreFixture.WINDOW_COUNT));
        manifest.writeVarLong(0).writeBoolean(true).writeVarLong(lastIndex).writeVarLong(lastIndex + 7);
        manifest.writeSizedBytes(lastValue).writeSizedBytes(lastValue);
        ChunkFile.writeChunks(root.resolve("manifest"), List.of(manifest.toByteArray()), UNPACED);
    }

    private static void writeTable(
            Path path, Options options, int recordCount, long index, List<Map.Entry<byte[], byte[]>> otherRecords)
            throws RocksDBException {
        Map<byte[], byte[]> sorted = new TreeMap<>(Arrays::compareUnsigned);
        sorted.put(new byte[0], StoreFixture.encodeIndex(index));
        StoreFixture.createRecords(index, recordCount, sorted::put);
        otherRecords.forEach(record -> sorted.put(record.getKey(), record.getValue()));
        try (var environment = new EnvOptions();
                var writer = new SstFileWriter(environment, options)) {
            writer.open(path.toString());
            for (Map.Entry<byte[], byte[]> record : sorted.entrySet()) {
                writer.put(record.getKey(), record.getValue());
            }
            writer.finish();
        }
    }
}
