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
    /** Compression takes four times the CPU time of the rest, so it is only for texts that a dictionary has shortened much. */
    private static final int MAX_UNCOMPRESSED_GROWTH = 2;

    private final TransferStream stream;
    private final Pacer pacer;
    private final ByteWriter records = new ByteWriter();
    private @Nullable Segment segment;
    private boolean allowsResumption;
    private long storedBytes;

    private RecordSender(TransferStream stream, Pacer pacer) {
        this.stream = stream;
        this.pacer = pacer;
    }

    static void sendRecords(SegmentTail tail, TransferStream stream, Pacer pacer) throws IOException {
        var sender = new RecordSender(stream, pacer);
        tail.visitRecords(sender.records, sender, pacer);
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
    public void endBlock(int blockBytes) throws IOException {
        storedBytes += blockBytes;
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
                    .sendMessage(stream, records.getSize() > MAX_UNCOMPRESSED_GROWTH * storedBytes);
            records.clear();
            storedBytes = 0;
        }
    }
}
