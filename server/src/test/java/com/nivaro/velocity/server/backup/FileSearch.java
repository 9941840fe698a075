package com.nivaro.velocity.server.backup;

import com.nivaro.velocity.processor.packing.PackedChunks;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.history.HistoryState;
import com.nivaro.velocity.storage.history.segment.InlineGroups;
import com.nivaro.velocity.storage.history.segment.Segment;
import com.nivaro.velocity.storage.history.segment.dictionary.TextSource;
import com.nivaro.velocity.storage.history.segment.row.GroupDecoder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Searches files for values, in the bytes as they are and in every record of the segments. It decodes each segment file from its
 * pages alone, so it also finds what no manifest lists.
 */
final class FileSearch {
    private static final int PAGE_BYTES = 4096;
    private static final int PAGE_HEADER_BYTES = 16;
    private static final Pattern SEGMENT_NAME = Pattern.compile("segment-\\d+-(\\d+).*");

    /** The files of the dictionaries have their texts as they are. */
    private static final TextSource EMPTY_TEXTS = (_, output) -> output.writeByte(0);

    /** Each character is one byte. */
    private final List<String> patterns = new ArrayList<>();

    FileSearch(List<String> texts, long number) {
        for (String text : texts) {
            var packed = new ByteWriter();
            PackedText.write(packed, text);
            patterns.add(text);
            patterns.add(toCharacters(packed.toByteArray()).substring(1));
        }
        patterns.add(toCharacters(new ByteWriter().writeSignedVarLong(number).toByteArray()));
    }

    /** Returns the files below {@code root} that have one of the values, relative to it. No process may change them meanwhile. */
    List<String> findFiles(Path root) throws IOException {
        List<String> names = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
                String content = toCharacters(decodeFile(path));
                if (patterns.stream().anyMatch(content::contains)) {
                    names.add(root.relativize(path).toString());
                }
            }
        }
        return names;
    }

    private static byte[] decodeFile(Path path) throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        var decoded = new ByteWriter().writeBytes(bytes);
        try {
            decodeContent(path, bytes, decoded);
        } catch (DamagedStoreException | MalformedDataException | IndexOutOfBoundsException _) {
            // A node that stops can leave the end of a file unwritten.
        }
        return decoded.toByteArray();
    }

    private static void decodeContent(Path path, byte[] bytes, ByteWriter decoded) throws IOException {
        String name = path.getFileName().toString();
        Matcher segmentName = SEGMENT_NAME.matcher(name);
        if (segmentName.matches()) {
            for (byte[] block : listBlocks(bytes)) {
                decodeBlock(block, !segmentName.group(1).equals("0"), decoded);
            }
        } else if (name.startsWith("dictionary-")) {
            listBlocks(bytes).forEach(decoded::writeBytes);
        } else if (name.startsWith("window-")) {
            ChunkFile.readChunks(path, chunk -> decoded.writeBytes(PackedChunks.unpackChunk(chunk)));
        } else if (name.startsWith("manifest")) {
            for (Segment segment : readHistory(path).segments().segments()) {
                decodeBlock(segment.file().tail(), false, decoded);
            }
        }
    }

    private static HistoryState readHistory(Path manifest) throws IOException {
        var content = new ByteWriter();
        ChunkFile.readChunks(manifest, content::writeBytes);
        var reader = new ByteReader(content.toByteArray());
        reader.readInt();
        reader.readVarInt();
        reader.readVarLong();
        reader.readVarLong();
        reader.readList(_ -> List.of(reader.readVarLong(), reader.readLong(), reader.readVarLong()));
        return HistoryState.read(reader);
    }

    private static List<byte[]> listBlocks(byte[] file) {
        List<byte[]> blocks = new ArrayList<>();
        for (int offset = 0; offset < file.length; ) {
            int length = LittleEndian.getInt(file, offset + Integer.BYTES);
            var block = new ByteWriter();
            do {
                block.writeBytes(
                        file,
                        offset + PAGE_HEADER_BYTES,
                        Math.min(PAGE_BYTES - PAGE_HEADER_BYTES, length - block.getSize()));
                offset += PAGE_BYTES;
            } while (block.getSize() < length);
            blocks.add(block.toByteArray());
        }
        return blocks;
    }

    private static void decodeBlock(byte[] block, boolean hasItems, ByteWriter output) throws IOException {
        byte[] padded = Arrays.copyOf(block, block.length + InlineGroups.PADDING_BYTES);
        for (var content = new ByteReader(padded, 0, block.length); content.hasRemaining(); ) {
            int length = block.length;
            if (hasItems) {
                content.readVarInt();
                length = content.readVarInt();
            }
            for (GroupDecoder group :
                    GroupDecoder.openGroups(new ByteReader(padded, content.skipBytes(length), length), EMPTY_TEXTS)) {
                for (int row = 0; row < group.getRowCount(); row++) {
                    group.writeKey(row, false, output);
                    group.writeValue(row, false, output);
                }
            }
        }
    }

    private static String toCharacters(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }
}
