package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.protocol.codec.ByteReader;
import java.util.Map;
import java.util.TreeMap;

/** The first version of every event, as the history store scans them. */
final class StoredEvents {
    private final TreeMap<Long, Map.Entry<byte[], byte[]>> recordsByOffset = new TreeMap<>();

    void addRecord(byte[] key, byte[] value) {
        if (RecordKeys.isEventKey(key)) {
            recordsByOffset.putIfAbsent(EventRecord.decode(value).offset(), Map.entry(key, value));
        }
    }

    /** Deletes every event that {@code expiry} allows, which the store does only by whole segments. */
    void deleteExpiredEvents(RecordExpiry expiry) {
        recordsByOffset
                .values()
                .removeIf(record -> EventRecord.decode(record.getValue()).time()
                        <= expiry.getStream(RecordKeys.readStreamId(new ByteReader(record.getKey())))
                                .expiredTime());
    }

    void scanEvents(RecordScan scan) {
        for (var record : recordsByOffset.tailMap(scan.getStartOffset()).values()) {
            if (RecordKeys.readStreamId(new ByteReader(record.getKey())) == scan.getStreamId()
                    && !scan.visitRecord(record.getKey(), record.getValue())) {
                return;
            }
        }
    }
}
