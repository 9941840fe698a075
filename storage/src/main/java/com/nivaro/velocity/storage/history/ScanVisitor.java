package com.nivaro.velocity.storage.history;

import com.nivaro.velocity.processor.format.EventColumns;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.UndecodableContentException;
import com.nivaro.velocity.storage.history.segment.RecordVisitor;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes stored events to a {@link RecordScan}. An exception of the scan becomes an {@link UncheckedIOException}, so that
 * the reader of the blocks does not take it for damage.
 */
record ScanVisitor(RecordScan scan) implements RecordVisitor {
    @Override
    public boolean visitRecord(long address, byte[] array, int keyLength, int valueLength) {
        return passRecord(scan::visitRecord, array, keyLength, valueLength);
    }

    @Override
    public boolean visitRedactedRecord(long address, byte[] array, int keyLength, int valueLength) {
        return passRecord(scan::visitRedactedRecord, array, keyLength, valueLength);
    }

    @Override
    public EventColumns.@Nullable Visitor findColumnVisitor() {
        EventColumns.Visitor visitor = scan.findColumnVisitor();
        return visitor == null ? null : columns -> callScan(() -> visitor.visitColumns(columns));
    }

    @Override
    public RecordScan.@Nullable UpdateVisitor findUpdateVisitor() {
        return scan.findUpdateVisitor();
    }

    private boolean passRecord(BiPredicate<byte[], byte[]> visitor, byte[] array, int keyLength, int valueLength) {
        return callScan(() -> visitor.test(
                Arrays.copyOf(array, keyLength), Arrays.copyOfRange(array, keyLength, keyLength + valueLength)));
    }

    private boolean callScan(BooleanSupplier call) {
        try {
            return call.getAsBoolean();
        } catch (MalformedDataException cause) {
            throw new UncheckedIOException(
                    new UndecodableContentException("an event of stream id=" + scan.getStreamId(), cause));
        }
    }
}
