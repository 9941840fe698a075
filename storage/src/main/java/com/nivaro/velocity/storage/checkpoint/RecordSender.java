package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.segment.InlineGroups;
import com.nivaro.velocity.storage.history.segment.SegmentRange;
import com.nivaro.velocity.storage.history.segment.SegmentScanner;
import com.nivaro.velocity.storage.history.segment.SegmentScanner.RecordRole;
import com.nivaro.velocity.storage.history.segment.SegmentTail;
import java.io.IOException;

/** Sends each extent of a {@link SegmentTail} as {@link RecordMessage}s and an end. */
final class RecordSender implements SegmentScanner.Visitor {
    /** Compression takes four times the CPU time of the rest, so it is only for texts that a dictionary has shortened much. */
    private static final int MAX_UNCOMPRESSED_GROWTH = 2;

    private final TransferStream stream;
    private final Pacer pacer;
    private final ByteWriter records = new ByteWriter();
    private final InlineGroups groups = new InlineGroups(records);
    private double storedBytesPerRecord;
    private long recordCount;

    private RecordSender(TransferStream stream, Pacer pacer) {
        this.stream = stream;
        this.pacer = pacer;
    }

    static void sendRecords(SegmentTail tail, SegmentScanner scanner, TransferStream stream, Pacer pacer)
            throws IOException {
        var sender = new RecordSender(stream, pacer);
        for (SegmentRange range : tail.listRanges()) {
            sender.storedBytesPerRecord = (double) range.segment().byteCount()
                    / Math.max(1, range.segment().recordCount());
            scanner.visitRange(range, sender);
            sender.sendBufferedRecords();
            RecordMessage.sendEnd(stream);
        }
    }

    @Override
    public void visitRecord(RecordRole role, byte[] array, int keyLength, int valueLength) throws IOException {
        groups.addRecord(role, array, keyLength, valueLength);
        recordCount++;
        if (records.getSize() >= RecordMessage.TARGET_BYTES) {
            sendBufferedRecords();
        }
    }

    @Override
    public void endGroup() {
        groups.endGroup();
    }

    private void sendBufferedRecords() throws IOException {
        if (!records.isEmpty()) {
            pacer.acquireBytes(records.getSize());
            new RecordMessage(new ByteReader(records.getArray(), 0, records.getSize()))
                    .sendMessage(
                            stream, records.getSize() > MAX_UNCOMPRESSED_GROWTH * storedBytesPerRecord * recordCount);
            records.clear();
            recordCount = 0;
        }
    }
}
