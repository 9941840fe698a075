package com.nivaro.velocity.storage.wal;

import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.storage.file.PrivateFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/** Entries of one partition outside the log: consecutive {@link WalRecord}s whose previous epoch is 0. */
public record EntryFile(Path path) {
    /** Creates the file if it is missing, and does not sync it. */
    public void appendEntries(int partition, List<LogEntry> entries) throws IOException {
        try (OutputStream output =
                Files.newOutputStream(PrivateFiles.createFileIfAbsent(path), StandardOpenOption.APPEND)) {
            for (LogEntry entry : entries) {
                var record =
                        new WalRecord(WalRecord.ENTRY, partition, entry.index(), entry.epoch(), 0, entry.payload());
                ByteBuffer buffer = ByteBuffer.allocate(record.getStoredBytes()).order(ByteOrder.LITTLE_ENDIAN);
                record.write(buffer);
                output.write(buffer.array());
            }
        }
    }

    public List<LogEntry> readEntries() throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(Files.readAllBytes(path)).order(ByteOrder.LITTLE_ENDIAN);
        List<LogEntry> entries = new ArrayList<>();
        while (buffer.hasRemaining()) {
            WalRecord record = WalRecord.read(buffer);
            if (record == null) {
                throw new IOException("%s is damaged after entryCount=%s".formatted(path, entries.size()));
            }
            entries.add(new LogEntry(record.index(), record.epoch(), record.payload()));
        }
        return entries;
    }
}
