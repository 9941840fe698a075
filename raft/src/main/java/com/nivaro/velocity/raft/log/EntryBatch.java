package com.nivaro.velocity.raft.log;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/** Zero or more consecutive entries that follow {@code previous}. */
public record EntryBatch(LogPosition previous, List<LogEntry> entries) {
    /** Reads a batch whose epochs rise up to at most {@code senderEpoch}. */
    public static EntryBatch read(ByteReader reader, long senderEpoch) {
        LogPosition previous = LogPosition.read(reader);
        int count = reader.readCount();
        List<LogEntry> entries = count == 0 ? List.of() : new ArrayList<>(count);
        long lowestEpoch = Math.max(1, previous.epoch());
        for (int ordinal = 1; ordinal <= count; ordinal++) {
            LogEntry entry = new LogEntry(previous.index() + ordinal, reader.readVarLong(), reader.readSizedBytes());
            if (entry.epoch() < lowestEpoch || entry.epoch() > senderEpoch || !EntryType.isValid(entry.payload())) {
                throw new MalformedDataException("entry index=%s has an unknown type, or epoch=%s outside %s to %s"
                        .formatted(entry.index(), entry.epoch(), lowestEpoch, senderEpoch));
            }
            if (entry.payload()[0] == EntryType.CONFIGURATION) {
                ConfigurationEntries.decodePayload(entry.payload());
            }
            lowestEpoch = entry.epoch();
            entries.add(entry);
        }
        return new EntryBatch(previous, entries);
    }

    public void write(ByteWriter writer) {
        previous.write(writer);
        writer.writeList(
                entries, (entry, out) -> out.writeVarLong(entry.epoch()).writeSizedBytes(entry.payload()));
    }

    public long getLastIndex() {
        return previous.index() + entries.size();
    }

    public int countBytes() {
        int byteCount = 0;
        for (LogEntry entry : entries) {
            byteCount += entry.payload().length;
        }
        return byteCount;
    }
}
