package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Visits the keys of a {@link WindowStore} in passes, once for each table that has them. The store may change between calls. */
public final class KeyCursor {
    private final ByteWriter key = new ByteWriter();
    /** The tables that the pass has not finished. One that is created later has only the entries of later events. */
    private final List<KeyTable> remainingTables = new ArrayList<>();

    /** The last visited record, or {@link RecordPool#NO_ID} before the first of a table. */
    private int id = RecordPool.NO_ID;

    private boolean hasDamagedKey;

    /** Receives the keys. */
    public interface KeyVisitor {
        /** Returns whether to continue. {@code key} is valid only during the call. */
        boolean visitKey(ByteWriter key);
    }

    /** Returns whether a visited key did not have the hash that is stored with it. */
    public boolean hasDamagedKey() {
        return hasDamagedKey;
    }

    /** Continues the pass for at most {@code maxRecordCount} used or free records, and returns whether it has ended. */
    boolean visitKeys(WindowStore store, List<KeyTable> tables, int maxRecordCount, KeyVisitor visitor) {
        if (remainingTables.isEmpty()) {
            remainingTables.addAll(tables);
        } else if (!tables.contains(remainingTables.getFirst())) {
            id = RecordPool.NO_ID;
        }
        remainingTables.retainAll(tables);
        for (int count = 0; count < maxRecordCount && !remainingTables.isEmpty(); count++) {
            KeyTable table = remainingTables.getFirst();
            RecordPool records = table.getRecords();
            int endId = RecordPool.getFirstId(records.getPageLimit());
            id = records.findPreviousId(id == RecordPool.NO_ID ? endId : Math.min(id, endId));
            if (id == RecordPool.NO_ID) {
                remainingTables.removeFirst();
            } else if (table.hasKey(id) && !visitor.visitKey(loadKey(store, records.getAddress(id)))) {
                return false;
            }
        }
        if (!remainingTables.isEmpty()) {
            return false;
        }
        resetPosition();
        return true;
    }

    /** Makes the next visit start a new pass. */
    public void resetPosition() {
        remainingTables.clear();
        id = RecordPool.NO_ID;
    }

    private ByteWriter loadKey(WindowStore store, long record) {
        key.clear();
        KeyRecord.writeKey(record, key);
        hasDamagedKey |=
                (int) store.hashKey(key.getArray(), 0, key.getSize()) != KeyRecord.getHash(KeyRecord.getTag(record));
        return key;
    }
}
