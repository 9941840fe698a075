package com.nivaro.velocity.storage.wal;

import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.wal.PartitionIndex.UnlocatedRange;
import com.nivaro.velocity.storage.wal.WalRecovery.RangeReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/** Finds entries whose offsets are not in memory, by reading the groups of their segment in order. Not thread-safe. */
final class SegmentSearch {
    /** The group in which a partition's last search found the entry {@code index}. No later entry is before it. */
    private record Cursor(int segmentNumber, long index, long groupOffset) {}

    private final Map<PartitionIndex, Cursor> cursors = new WeakHashMap<>();

    /** Adds the entries of {@code range} from {@code firstIndex} on, up to {@code maxBytes} of payload but at least one. */
    void readEntries(
            PartitionIndex index,
            Segment segment,
            RangeReader reader,
            long firstIndex,
            UnlocatedRange range,
            int maxBytes,
            List<LogEntry> entries)
            throws IOException {
        Cursor cursor = cursors.get(index);
        long offset = cursor != null && cursor.segmentNumber == segment.number() && cursor.index <= firstIndex
                ? cursor.groupOffset
                : 0;
        long nextIndex = firstIndex;
        long payloadBytes = 0;
        while (offset + GroupHeader.BYTES <= segment.sizeBytes()) {
            GroupHeader header = GroupHeader.read(reader, segment, offset, DirectFiles.BACKGROUND_REQUEST_BYTES);
            if (header == null) {
                offset += DirectFiles.BLOCK_BYTES;
                continue;
            }
            ByteBuffer body = reader.readRange(
                    offset + GroupHeader.BYTES, header.bodyBytes(), DirectFiles.BACKGROUND_REQUEST_BYTES);
            for (WalRecord record = WalRecord.findNext(body, index.getPartition());
                    record != null;
                    record = WalRecord.findNext(body, index.getPartition())) {
                if (record.index() != nextIndex || !index.hasEntry(record)) {
                    continue;
                }
                payloadBytes += record.payload().length;
                if (payloadBytes > maxBytes && nextIndex > firstIndex) {
                    return;
                }
                entries.add(new LogEntry(record.index(), record.epoch(), record.payload()));
                cursors.put(index, new Cursor(segment.number(), nextIndex, offset));
                if (++nextIndex > range.lastIndex()) {
                    return;
                }
            }
            offset += header.getPaddedBytes();
        }
        throw new IOException("%s has no intact entry with index=%s".formatted(segment.path(), nextIndex));
    }
}
