package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.RecordScan;
import java.util.ArrayList;
import java.util.List;

/** Fills consecutive {@link BackfillBatch}es in one scan, because starting a scan costs several reads. */
public final class BackfillScan implements RecordScan {
    private static final int MAX_BATCH_COUNT = 32;

    private final List<BackfillBatch> batches = new ArrayList<>();

    /** {@code first} has not been scanned. */
    public BackfillScan(BackfillBatch first) {
        batches.add(first);
    }

    public List<BackfillBatch> getBatches() {
        return batches;
    }

    @Override
    public int getStreamId() {
        return batches.getFirst().getStreamId();
    }

    @Override
    public long getStartOffset() {
        return batches.getFirst().getStartOffset();
    }

    @Override
    public long getCutoff() {
        return batches.getFirst().getCutoff();
    }

    @Override
    public boolean visitRecord(byte[] key, byte[] value) {
        return visitEvent(key, value, false);
    }

    @Override
    public boolean visitRedactedRecord(byte[] key, byte[] value) {
        return visitEvent(key, value, true);
    }

    private boolean visitEvent(byte[] key, byte[] value, boolean isRedacted) {
        EventRecord event = EventRecord.decode(value);
        while (!batches.getLast().visitEvent(key, event, isRedacted)) {
            BackfillBatch next =
                    batches.size() < MAX_BATCH_COUNT ? batches.getLast().findNextBatch() : null;
            if (next == null) {
                return false;
            }
            batches.add(next);
            if (event.offset() < next.getStartOffset()) {
                break;
            }
        }
        return true;
    }
}
