package com.nivaro.velocity.offline.table;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** The bytes of a file: a header, chunks of rows that are encoded independently, and a footer. Thread-safe. */
public interface TableFormat {
    /** The formats, by their usual file extension. */
    enum Name {
        PARQUET,
        CSV,
        JSONL;

        /** Returns null unless the extension of {@code file} names a format. */
        public static @Nullable Name findByExtension(Path file) {
            return switch (PathUtils.getExtension(file).toLowerCase(Locale.ROOT)) {
                case "parquet" -> PARQUET;
                case "csv" -> CSV;
                case "jsonl", "ndjson" -> JSONL;
                default -> null;
            };
        }

        public TableFormat createFormat(List<Column> columns) {
            return switch (this) {
                case PARQUET -> new ParquetFormat(columns);
                case CSV -> new CsvFormat(columns);
                case JSONL -> new JsonLinesFormat(columns);
            };
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** {@code summary} is what the footer needs to know of the chunk. */
    record Chunk(byte[] content, byte[] summary) {}

    /** The summary of the chunk that starts at {@code fileOffset}. */
    record PlacedChunk(long fileOffset, byte[] summary) {}

    /** Encodes one chunk. Confined to one thread. */
    interface Encoder {
        void addRow(Row row);

        Chunk finishChunk();
    }

    default byte[] encodeHeader() {
        return new byte[0];
    }

    Encoder beginChunk();

    default byte[] encodeFooter(List<PlacedChunk> chunks) throws IOException {
        return new byte[0];
    }
}
