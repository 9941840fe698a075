package com.nivaro.velocity.offline.parquet;

import com.nivaro.velocity.ingest.file.TypedTable;
import com.nivaro.velocity.offline.parquet.ParquetFooter.Node;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.Validity;
import dev.hardwood.schema.ColumnProjection;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** The columns of a Parquet file. */
public final class ParquetTable implements TypedTable {
    private static final int BATCH_SIZE = 8192;

    /** The library misreads some pages of the deprecated LZ4 without an error. */
    private static final Set<CompressionCodec> UNREADABLE_CODECS =
            Set.of(CompressionCodec.BROTLI, CompressionCodec.LZO, CompressionCodec.LZ4);

    /** The library reports its CPU features at the level INFO. A logger keeps its level only while it is referenced. */
    private static final Logger LIBRARY_LOGGER = Logger.getLogger("dev.hardwood");

    private final ParquetFooter footer;
    private final @Nullable ZoneId localZone;

    /** {@code localZone} is that of {@code --time-zone}. */
    public ParquetTable(Path file, @Nullable ZoneId localZone) throws IOException {
        LIBRARY_LOGGER.setLevel(Level.WARNING);
        footer = new ParquetFooter(file);
        this.localZone = localZone;
    }

    /** Returns whether {@code input} starts like a Parquet file. It consumes nothing. */
    public static boolean isParquet(BufferedInputStream input) throws IOException {
        input.mark(ParquetFooter.MAGIC.length);
        byte[] start = input.readNBytes(ParquetFooter.MAGIC.length);
        input.reset();
        return Arrays.equals(start, ParquetFooter.MAGIC);
    }

    @Override
    public List<String> getColumnNames() {
        return footer.getNodes().stream().map(Node::name).toList();
    }

    @Override
    public boolean isNested(int column) {
        Node node = footer.getNodes().get(column);
        return node.isMember() || !node.isScalar();
    }

    @Override
    public Cursor openCursor(int[] columns) throws IOException {
        List<Node> nodes =
                Arrays.stream(columns).mapToObj(footer.getNodes()::get).toList();
        List<ParquetValues.Converter> converters =
                nodes.stream().map(this::createConverter).toList();
        ParquetFileReader file = ParquetFileReader.open(footer.openInput());
        try {
            return new BatchCursor(file, nodes, converters);
        } catch (RuntimeException failure) {
            file.close();
            throw failure;
        }
    }

    private ParquetValues.Converter createConverter(Node node) {
        if (!node.isScalar()) {
            throw new IllegalArgumentException(
                    "column %s is a list, a map or a struct; it must have one value per row".formatted(node.name()));
        }
        for (CompressionCodec codec : footer.listCodecs(node)) {
            if (UNREADABLE_CODECS.contains(codec)) {
                throw new IllegalArgumentException(
                        "column %s is compressed with %s; write the file with Snappy, gzip, Zstandard or LZ4_RAW"
                                .formatted(node.name(), codec));
            }
        }
        // Spark writes instants, and other producers may write local times.
        if (node.element().getType() == Type.INT96
                && localZone != null
                && !localZone.normalized().equals(ZoneOffset.UTC)
                && !footer.isFromSpark()) {
            throw new IllegalArgumentException(
                    "column %s has the type INT96, which does not tell whether --time-zone applies; omit that option to read it as UTC, or write it as a TIMESTAMP"
                            .formatted(node.name()));
        }
        return ParquetValues.createConverter(node.name(), node.element());
    }

    private static final class BatchCursor implements Cursor {
        private final ParquetFileReader file;
        private final ColumnReaders readers;
        private final List<Node> nodes;
        private final List<ParquetValues.Converter> converters;
        private List<IntFunction<@Nullable Object>> batch = List.of();
        private int batchSize;
        private int nextIndex;
        private int rowLength;

        BatchCursor(ParquetFileReader file, List<Node> nodes, List<ParquetValues.Converter> converters) {
            this.file = file;
            this.nodes = nodes;
            this.converters = converters;
            readers = file.buildColumnReaders(ColumnProjection.columns(
                            nodes.stream().map(Node::uniqueName).toArray(String[]::new)))
                    .batchSize(BATCH_SIZE)
                    .build();
        }

        @Override
        public @Nullable IntFunction<@Nullable Object> readRow() {
            while (nextIndex == batchSize) {
                if (!readers.nextBatch()) {
                    return null;
                }
                openBatch();
            }
            List<IntFunction<@Nullable Object>> columns = batch;
            int index = nextIndex++;
            return column -> columns.get(column).apply(index);
        }

        @Override
        public int getRowLength() {
            return rowLength;
        }

        @Override
        public void close() throws IOException {
            try (file) {
                readers.close();
            }
        }

        private void openBatch() {
            batchSize = readers.getRecordCount();
            nextIndex = 0;
            batch = new ArrayList<>();
            long textBytes = 0;
            for (int column = 0; column < nodes.size(); column++) {
                ColumnReader reader = readers.getColumnReader(nodes.get(column).uniqueName());
                IntFunction<Object> values = converters.get(column).openBatch(reader);
                Validity validity = reader.getLeafValidity();
                batch.add(index -> validity.isNull(index) ? null : values.apply(index));
                textBytes += nodes.get(column).element().getType() == Type.BYTE_ARRAY
                        ? reader.getBinaryOffsets()[batchSize]
                        : 0;
            }
            rowLength = (int) (textBytes / Math.max(1, batchSize));
        }
    }
}
