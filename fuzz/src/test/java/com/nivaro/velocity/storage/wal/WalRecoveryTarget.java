package com.nivaro.velocity.storage.wal;

import static com.nivaro.velocity.fuzz.Inputs.encodeBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.fuzz.Inputs;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.storage.file.DirectFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Recovers a segment with valid checksums. Each message becomes a group of one record, from its bytes: flags, type,
 * partition, index, epoch, previous epoch and payload. The recovered entries must follow the checkpoint without a gap.
 */
public final class WalRecoveryTarget implements FuzzTarget {
    private static final int FIELD_COUNT = 6;
    private static final int DAMAGED_BODY = 1;
    private static final int RAW_BODY = 2;
    private static final int WRONG_BODY_LENGTH = 4;
    private static final int HUGE_INDEX = 8;
    private static final long SALT = 1;
    private static final LogPosition CHECKPOINT = new LogPosition(2, 1);

    private final Path segmentPath;
    private final MarkerFile marker;

    public WalRecoveryTarget(Path directory) throws IOException {
        segmentPath = directory.resolve("segment");
        marker = MarkerFile.open(directory.resolve("marker"));
    }

    @Override
    public List<byte[]> createSeeds() {
        return List.of(Inputs.joinMessages(
                encodeBytes(0, WalRecord.END_POSITION, 0, 1, 1, 0),
                encodeBytes(0, WalRecord.HARD_STATE, 0, 0, 0, 0, 1, 1, 1, 0),
                encodeBytes(0, WalRecord.ENTRY, 0, 2, 1, 1, 9),
                encodeBytes(0, WalRecord.ENTRY, 0, 3, 1, 1, 9),
                encodeBytes(0, WalRecord.ENTRY, 0, 4, 1, 1, 9),
                encodeBytes(0, WalRecord.ENTRY, 0, 4, 2, 1, 9),
                encodeBytes(DAMAGED_BODY, WalRecord.LOST, 0, 0, 0, 0)));
    }

    @Override
    public void runInput(byte[] input) throws IOException {
        List<byte[]> messages = Inputs.splitMessages(input);
        byte[] content = new byte[(Math.min(messages.size(), 100) + 2) * DirectFiles.BLOCK_BYTES];
        for (int index = 0; index < Math.min(messages.size(), 100); index++) {
            ByteBuffer group = ByteBuffer.wrap(content).position(index * DirectFiles.BLOCK_BYTES);
            writeGroup(messages.get(index), index + 1, group.slice().order(ByteOrder.LITTLE_ENDIAN));
        }
        Files.write(segmentPath, content);
        WalRecovery recovery = new WalRecovery(Map.of(0, CHECKPOINT), Long.MAX_VALUE, Long.MAX_VALUE);
        try {
            recovery.scanSegment(new Segment(1, SALT, segmentPath, content.length));
        } catch (IllegalStateException refusal) {
            assertThat(refusal).hasMessageContaining("unknown type");
            return;
        }
        long expectedIndex = CHECKPOINT.index();
        for (LogEntry entry : recovery.completeRecovery(marker).get(0).entries()) {
            assertThat(entry.index()).isEqualTo(++expectedIndex);
        }
    }

    private static void writeGroup(byte[] message, long sequence, ByteBuffer group) {
        byte[] fields = Arrays.copyOf(message, Math.max(FIELD_COUNT, message.length));
        int flags = fields[0];
        byte[] payload = Arrays.copyOfRange(fields, FIELD_COUNT, fields.length);
        group.position(GroupHeader.BYTES);
        if ((flags & RAW_BODY) != 0) {
            group.put(payload);
        } else {
            long index = (flags & HUGE_INDEX) == 0 ? fields[3] : Long.MAX_VALUE + fields[3];
            new WalRecord(fields[1], fields[2], index, fields[4], fields[5], payload).write(group);
        }
        int bodyBytes = group.position() - GroupHeader.BYTES;
        int checksum = WalRecord.computeChecksum(group, GroupHeader.BYTES, bodyBytes) + (flags & DAMAGED_BODY);
        int lengthError = (flags & WRONG_BODY_LENGTH) == 0 ? 0 : fields[4] << fields[5];
        new GroupHeader(SALT, 1, sequence, bodyBytes + lengthError, checksum).write(group);
    }
}
