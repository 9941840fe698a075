package com.nivaro.velocity.offline.table;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MilliSeconds;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;

/**
 * Parquet with version 1 pages and Zstandard. A chunk is a row group, whose summary is its metadata with offsets from the
 * chunk's start. The library encodes the values and the metadata; its own file writer can neither resume nor use several threads.
 */
final class ParquetFormat implements TableFormat {
    private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);
    private static final String SCHEMA_NAME = "velocity";

    private final List<Column> columns;
    private final Column.Type[] types;
    private final MessageType schema;

    ParquetFormat(List<Column> columns) {
        this.columns = columns;
        types = columns.stream().map(Column::type).toArray(Column.Type[]::new);
        Types.MessageTypeBuilder builder = Types.buildMessage();
        columns.forEach(
                column -> builder.optional(getPrimitiveType(column.type())).named(column.name()));
        schema = builder.named(SCHEMA_NAME);
    }

    @Override
    public byte[] encodeHeader() {
        return MAGIC.clone();
    }

    @Override
    public Encoder beginChunk() {
        return new RowGroupEncoder();
    }

    @Override
    public byte[] encodeFooter(List<PlacedChunk> chunks) throws IOException {
        List<RowGroup> groups = new ArrayList<>();
        for (PlacedChunk chunk : chunks) {
            RowGroup group = readRowGroup(chunk.summary());
            group.setFile_offset(chunk.fileOffset());
            for (ColumnChunk column : Objects.requireNonNull(group.getColumns())) {
                ColumnMetaData metadata = Objects.requireNonNull(column.getMeta_data());
                metadata.setData_page_offset(chunk.fileOffset() + metadata.getData_page_offset());
                if (metadata.isSetDictionary_page_offset()) {
                    metadata.setDictionary_page_offset(chunk.fileOffset() + metadata.getDictionary_page_offset());
                }
            }
            groups.add(group);
        }
        byte[] metadata = encodeMetadata(groups);
        return new ByteWriter()
                .writeBytes(metadata)
                .writeInt(metadata.length)
                .writeBytes(MAGIC)
                .toByteArray();
    }

    private byte[] encodeMetadata(List<RowGroup> groups) throws IOException {
        List<SchemaElement> elements = new ArrayList<>();
        elements.add(new SchemaElement(SCHEMA_NAME).setNum_children(columns.size()));
        columns.forEach(column -> elements.add(describeColumn(column)));
        FileMetaData metadata = new FileMetaData(
                        1,
                        elements,
                        groups.stream().mapToLong(RowGroup::getNum_rows).sum(),
                        groups)
                .setCreated_by("velocity")
                .setColumn_orders(Collections.nCopies(columns.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
        var output = new ByteArrayOutputStream();
        Util.writeFileMetaData(metadata, output);
        return output.toByteArray();
    }

    /** The library encodes a row group only within the metadata of a file. */
    private static RowGroup readRowGroup(byte[] summary) throws IOException {
        return Objects.requireNonNull(
                        Util.readFileMetaData(new ByteArrayInputStream(summary)).getRow_groups())
                .getFirst();
    }

    private static SchemaElement describeColumn(Column column) {
        SchemaElement element = new SchemaElement(column.name())
                .setType(getStoredType(column.type()))
                .setRepetition_type(FieldRepetitionType.OPTIONAL);
        return switch (column.type()) {
            case STRING ->
                element.setConverted_type(ConvertedType.UTF8).setLogicalType(LogicalType.STRING(new StringType()));
            case TIMESTAMP ->
                element.setConverted_type(ConvertedType.TIMESTAMP_MILLIS)
                        .setLogicalType(
                                LogicalType.TIMESTAMP(new TimestampType(true, TimeUnit.MILLIS(new MilliSeconds()))));
            case INT, DOUBLE, BOOL -> element;
        };
    }

    private static PrimitiveTypeName getPrimitiveType(Column.Type type) {
        return switch (type) {
            case STRING -> PrimitiveTypeName.BINARY;
            case INT, TIMESTAMP -> PrimitiveTypeName.INT64;
            case DOUBLE -> PrimitiveTypeName.DOUBLE;
            case BOOL -> PrimitiveTypeName.BOOLEAN;
        };
    }

    private static Type getStoredType(Column.Type type) {
        return type == Column.Type.STRING
                ? Type.BYTE_ARRAY
                : Type.valueOf(getPrimitiveType(type).name());
    }

    private final class RowGroupEncoder implements Encoder {
        private final Map<ColumnDescriptor, ParquetPages> pagesByColumn = new LinkedHashMap<>();
        private final ColumnWriteStore store;
        private final ColumnWriter[] writers;
        private long rowCount;

        RowGroupEncoder() {
            ParquetProperties.Builder properties = ParquetProperties.builder().withSizeStatisticsEnabled(false);
            for (Column column : columns) {
                // Zstandard compresses small numbers about as well as a dictionary, in less time.
                boolean isText = column.type() == Column.Type.STRING;
                properties.withDictionaryEncoding(column.name(), isText && !column.isUnique());
                properties.withStatisticsEnabled(column.name(), column.type() == Column.Type.TIMESTAMP);
            }
            schema.getColumns().forEach(column -> pagesByColumn.put(column, new ParquetPages()));
            store = properties.build().newColumnWriteStore(schema, pagesByColumn::get);
            writers = schema.getColumns().stream().map(store::getColumnWriter).toArray(ColumnWriter[]::new);
        }

        @Override
        public void addRow(Row row) {
            for (int column = 0; column < writers.length; column++) {
                ColumnWriter writer = writers[column];
                if (!row.isPresent(column)) {
                    writer.writeNull(0, 0);
                    continue;
                }
                if (row.findWideNumber(column) != null) {
                    throw new IllegalArgumentException(
                            "%s exceeds the 64 bits of its Parquet column; write CSV or JSON Lines, which have all digits"
                                    .formatted(columns.get(column).name()));
                }
                switch (types[column]) {
                    case STRING ->
                        writer.write(
                                Binary.fromReusedByteArray(
                                        row.getTextArray(), row.getTextOffset(column), row.getTextLength(column)),
                                0,
                                1);
                    case INT, TIMESTAMP -> writer.write(row.getNumber(column), 0, 1);
                    case DOUBLE -> writer.write(row.getDouble(column), 0, 1);
                    case BOOL -> writer.write(row.getNumber(column) != 0, 0, 1);
                }
            }
            store.endRecord();
            rowCount++;
        }

        @Override
        public Chunk finishChunk() {
            store.flush();
            store.close();
            if (rowCount == 0) {
                return new Chunk(new byte[0], new byte[0]);
            }
            var content = new ByteWriter();
            List<ColumnChunk> chunks = new ArrayList<>();
            long uncompressedBytes = 0;
            for (ParquetPages pages : pagesByColumn.values()) {
                Column column = columns.get(chunks.size());
                ColumnMetaData metadata = pages.writeColumnChunk(column, getStoredType(column.type()), content);
                uncompressedBytes += metadata.getTotal_uncompressed_size();
                chunks.add(new ColumnChunk(0).setMeta_data(metadata));
            }
            RowGroup group =
                    new RowGroup(chunks, uncompressedBytes, rowCount).setTotal_compressed_size(content.getSize());
            try {
                return new Chunk(content.toByteArray(), encodeMetadata(List.of(group)));
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
    }
}
