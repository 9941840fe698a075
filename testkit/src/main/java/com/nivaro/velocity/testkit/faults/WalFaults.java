package com.nivaro.velocity.testkit.faults;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Damages the write-ahead log of a killed node. The format is given in {@code docs/internals/write-ahead-log.md}. */
final class WalFaults {
    private static final int BLOCK_BYTES = 4096;
    private static final int HEADER_BYTES = 40;
    private static final int SALT_OFFSET = 8;
    private static final int LENGTH_OFFSET = 32;
    private static final String SUFFIX = ".wal";
    private static final int MAX_FLIPPED_BIT_COUNT = 3;

    private record Group(Path segment, long offset, int byteCount) {}

    private WalFaults() {}

    /** Flips bits in the newest segment, or in any that is in use. */
    static Injection flipBit(FaultTarget target) throws IOException {
        target.supervisor().killNode(target.getNodeId());
        List<Path> segments = findWrittenSegments(target);
        Path segment = target.random().nextBoolean() ? segments.getLast() : target.chooseElement(segments);
        List<Group> groups = readGroups(segment);
        int bitCount = 1 + target.random().nextInt(MAX_FLIPPED_BIT_COUNT);
        try (FileChannel channel = DataFiles.openForEditing(segment)) {
            for (int index = 0; index < bitCount; index++) {
                Group group = target.chooseElement(groups);
                long bitOffset = target.random().nextLong((long) group.byteCount() * Byte.SIZE);
                DataFiles.flipBit(channel, group.offset() * Byte.SIZE + bitOffset);
            }
        }
        return startDamagedNode(
                target,
                "%s bits in segment %s of %s".formatted(bitCount, segments.indexOf(segment) + 1, segments.size()));
    }

    /** Overwrites the end of the last group, or adds the beginning of another as an interrupted write would. */
    static Injection tearTail(FaultTarget target) throws IOException {
        target.supervisor().killNode(target.getNodeId());
        Group last = readGroups(findWrittenSegments(target).getLast()).getLast();
        boolean isAcknowledged = target.random().nextBoolean();
        int keptBytes = target.random().nextInt(last.byteCount());
        byte[] content = new byte[last.byteCount()];
        target.random().nextBytes(content);
        try (FileChannel channel = DataFiles.openForEditing(last.segment())) {
            channel.read(ByteBuffer.wrap(content, 0, keptBytes), last.offset());
            channel.write(ByteBuffer.wrap(content), isAcknowledged ? last.offset() : findNextOffset(last));
        }
        return startDamagedNode(
                target,
                "%s group ends after %s of %s bytes"
                        .formatted(isAcknowledged ? "the last" : "an added", keptBytes, last.byteCount()));
    }

    private static Injection startDamagedNode(FaultTarget target, String description) {
        String marker = target.deleteMarkerAtRandom();
        target.supervisor().startNode(target.getNodeId());
        return Injection.createHit(description + marker);
    }

    private static List<Path> findWrittenSegments(FaultTarget target) throws IOException {
        List<Path> segments = new ArrayList<>();
        for (Path file : DataFiles.streamFiles(target.getDataDirectory().resolve("wal"))
                .sorted()
                .toList()) {
            if (file.toString().endsWith(SUFFIX) && !readGroups(file).isEmpty()) {
                segments.add(file);
            }
        }
        return segments;
    }

    /** Returns the groups up to the first whose header lacks the segment's salt or has an impossible length. */
    private static List<Group> readGroups(Path segment) throws IOException {
        String name = segment.getFileName().toString();
        long salt = Long.parseUnsignedLong(name, name.indexOf('-') + 1, name.length() - SUFFIX.length(), 16);
        List<Group> groups = new ArrayList<>();
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        try (FileChannel channel = FileChannel.open(segment)) {
            long offset = 0;
            while (channel.read(header.clear(), offset) == HEADER_BYTES && header.getLong(SALT_OFFSET) == salt) {
                long byteCount = HEADER_BYTES + Integer.toUnsignedLong(header.getInt(LENGTH_OFFSET));
                if (offset + byteCount > channel.size()) {
                    break;
                }
                groups.add(new Group(segment, offset, Math.toIntExact(byteCount)));
                offset = findNextOffset(groups.getLast());
            }
        }
        return groups;
    }

    private static long findNextOffset(Group group) {
        return Math.ceilDiv(group.offset() + group.byteCount(), BLOCK_BYTES) * BLOCK_BYTES;
    }
}
