package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.ArchiveReport;
import org.jspecify.annotations.Nullable;

/** An archive's report of its progress. */
public record PreparedArchiveReport(ArchiveReport report) implements PreparedWrite {
    @Override
    public byte[][] getRecordKeys() {
        return new byte[0][];
    }

    @Override
    public void writeCommand(byte[] @Nullable [] stored, long timeMillis, ByteWriter entry) {
        int prefixOffset = CommandType.REPORT_ARCHIVE.beginCommand(entry);
        SizePrefix.endContent(report.write(entry), prefixOffset);
    }
}
