package com.nivaro.velocity.offline.parquet;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import dev.hardwood.InputFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/**
 * The metadata of a Parquet file. Hardwood selects a column by the name of its leaf, at any depth, and takes a dot for a level. It
 * therefore gets the file with a footer in which every name is unique.
 */
final class ParquetFooter {
    static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);

    private static final int TRAILER_BYTES = Integer.BYTES + MAGIC.length;

    /**
     * A node of the file's schema that is not within a list or a map.
     *
     * @param name its path, with dots
     * @param uniqueName its path in {@link #openInput}
     * @param leafIndex that of its values, or of those of its first member
     */
    record Node(String name, String uniqueName, SchemaElement element, int leafIndex, boolean isMember) {
        boolean isScalar() {
            return element.isSetType() && element.getRepetition_type() != FieldRepetitionType.REPEATED;
        }
    }

    private final Path file;
    private final FileMetaData metadata;
    private final long footerOffset;
    private final List<Node> nodes = new ArrayList<>();
    private final List<List<String>> uniqueLeafPaths = new ArrayList<>();
    private final byte[] uniqueFooter;

    ParquetFooter(Path file) throws IOException {
        this.file = file;
        try (InputFile input = InputFile.of(file)) {
            input.open();
            long trailerOffset = input.length() - TRAILER_BYTES;
            ByteBuffer trailer = ByteBuffer.wrap(readBytes(input, Math.max(0, trailerOffset), TRAILER_BYTES));
            int footerBytes = trailer.order(ByteOrder.LITTLE_ENDIAN).getInt();
            footerOffset = trailerOffset - footerBytes;
            if (!trailer.equals(ByteBuffer.wrap(MAGIC)) || footerBytes <= 0 || footerOffset < MAGIC.length) {
                throw new IOException(file + " lacks the footer of a Parquet file; it may be cut off");
            }
            metadata = Util.readFileMetaData(new ByteArrayInputStream(readBytes(input, footerOffset, footerBytes)));
        }
        List<SchemaElement> uniqueElements = new ArrayList<>();
        Iterator<SchemaElement> elements =
                Objects.requireNonNull(metadata.getSchema()).iterator();
        SchemaElement root = elements.next();
        uniqueElements.add(root);
        addChildren(root, "", List.of(), false, elements, uniqueElements);
        uniqueFooter = encodeFooter(uniqueElements);
    }

    List<Node> getNodes() {
        return nodes;
    }

    List<CompressionCodec> listCodecs(Node node) {
        return getRowGroups(metadata).stream()
                .map(group -> getChunks(group).get(node.leafIndex))
                .map(chunk -> Objects.requireNonNull(chunk.getMeta_data()).getCodec())
                .distinct()
                .toList();
    }

    boolean isFromSpark() {
        return Stream.ofNullable(metadata.getKey_value_metadata())
                .flatMap(List::stream)
                .anyMatch(entry -> "org.apache.spark.version".equals(entry.getKey()));
    }

    /** Returns the file with the unique names, and without the annotations of its types. */
    InputFile openInput() {
        InputFile original = InputFile.of(file);
        return new InputFile() {
            @Override
            public void open() throws IOException {
                original.open();
            }

            @Override
            public ByteBuffer readRange(long offset, int length) throws IOException {
                if (offset + length <= footerOffset) {
                    return original.readRange(offset, length);
                }
                int originalLength = (int) Math.max(0, footerOffset - offset);
                return ByteBuffer.allocate(length)
                        .put(originalLength == 0 ? new byte[0] : readBytes(original, offset, originalLength))
                        .put(uniqueFooter, (int) (offset + originalLength - footerOffset), length - originalLength)
                        .flip();
            }

            @Override
            public long length() {
                return footerOffset + uniqueFooter.length;
            }

            @Override
            public String name() {
                return original.name();
            }

            @Override
            public void close() throws IOException {
                original.close();
            }
        };
    }

    /** Consumes the descendants of {@code parent}, which follow it depth first. */
    private void addChildren(
            SchemaElement parent,
            String namePrefix,
            List<String> parentPath,
            boolean isRepeated,
            Iterator<SchemaElement> elements,
            List<SchemaElement> uniqueElements) {
        for (int index = 0; index < parent.getNum_children(); index++) {
            SchemaElement element = elements.next();
            String uniqueName = "c" + uniqueElements.size();
            SchemaElement unique = element.deepCopy().setName(uniqueName);
            unique.unsetConverted_type();
            unique.unsetLogicalType();
            uniqueElements.add(unique);
            List<String> path =
                    Stream.concat(parentPath.stream(), Stream.of(uniqueName)).toList();
            String name = namePrefix + element.getName();
            if (!isRepeated) {
                nodes.add(new Node(name, String.join(".", path), element, uniqueLeafPaths.size(), path.size() > 1));
            }
            if (element.getNum_children() == 0) {
                uniqueLeafPaths.add(path);
            }
            boolean hasRepeatedChildren = isRepeated || element.getRepetition_type() == FieldRepetitionType.REPEATED;
            addChildren(element, name + ".", path, hasRepeatedChildren, elements, uniqueElements);
        }
    }

    private byte[] encodeFooter(List<SchemaElement> uniqueElements) throws IOException {
        for (RowGroup group : getRowGroups(metadata)) {
            Iterator<List<String>> paths = uniqueLeafPaths.iterator();
            for (ColumnChunk chunk : getChunks(group)) {
                if (chunk.getMeta_data() == null || !paths.hasNext()) {
                    throw new IOException(file + " has encrypted columns or a damaged footer");
                }
                chunk.getMeta_data().setPath_in_schema(paths.next());
            }
        }
        var output = new ByteArrayOutputStream();
        Util.writeFileMetaData(
                new FileMetaData(metadata.getVersion(), uniqueElements, metadata.getNum_rows(), getRowGroups(metadata))
                        .setCreated_by(metadata.getCreated_by()),
                output);
        return new ByteWriter()
                .writeBytes(output.toByteArray())
                .writeInt(output.size())
                .writeBytes(MAGIC)
                .toByteArray();
    }

    private static List<RowGroup> getRowGroups(FileMetaData metadata) {
        return Objects.requireNonNull(metadata.getRow_groups());
    }

    private static List<ColumnChunk> getChunks(RowGroup group) {
        return Objects.requireNonNull(group.getColumns());
    }

    /** The bytes beyond the end of the file are 0. */
    private static byte[] readBytes(InputFile input, long offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        ByteBuffer range = input.readRange(offset, (int) Math.min(length, input.length() - offset));
        range.get(bytes, 0, range.remaining());
        return bytes;
    }
}
