package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.segment.Segment;
import com.nivaro.velocity.storage.history.segment.SegmentSeries;
import com.nivaro.velocity.storage.history.segment.SegmentTail;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Sends a {@link SegmentTail} as {@link RecordMessage}s. */
final class RecordSender implements SegmentTail.Visitor {
    private final TransferStream stream;
    private final Pacer pacer;
    private final ByteWriter records = new ByteWriter();
    private @Nullable Segment segment;
    private boolean allowsResumption;

    private RecordSender(TransferStream stream, Pacer pacer) {
        this.stream = stream;
        this.pacer = pacer;
    }

    static void sendRecords(SegmentTail tail, TransferStream stream, Pacer pacer) throws IOException {
        var sender = new RecordSender(stream, pacer);
        tail.visitRecords(sender, pacer);
        sender.sendBufferedRecords();
        RecordMessage.sendEnd(stream);
    }

    @Override
    public void beginSegment(Segment next) throws IOException {
        sendBufferedRecords();
        segment = next;
        allowsResumption = false;
    }

    @Override
    public void visitRecord(boolean isFirstVersion, byte[] array, int keyLength, int valueLength) {
        RecordMessage.writeRecord(isFirstVersion, array, keyLength, valueLength, records);
    }

    @Override
    public void endRow() throws IOException {
        if (records.getSize() >= RecordMessage.TARGET_BYTES) {
            sendBufferedRecords();
        }
    }

    @Override
    public void allowResumption() {
        allowsResumption = true;
    }

    private void sendBufferedRecords() throws IOException {
        if (segment != null) {
            pacer.acquireBytes(records.getSize());
            var content = new ByteReader(records.getArray(), 0, records.getSize());
            new RecordMessage(SegmentSeries.of(segment), segment.appendedTime(), allowsResumption, content)
                    .sendMessage(stream);
            records.clear();
        }
    }
}
