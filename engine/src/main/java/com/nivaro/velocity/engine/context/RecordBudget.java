package com.nivaro.velocity.engine.context;

import com.nivaro.velocity.protocol.Limits;

/**
 * Bounds the bytes of stored records and answers that the requests of one shard hold on the heap. A small request can
 * load a large record, so its own size says nothing about them. Confined to the shard's thread.
 */
public final class RecordBudget {
    public static final long LIMIT_BYTES = 32L << 20;

    /** What a record counts until it has been read: an event with its mutable fields and its outcome. */
    public static final int ESTIMATED_RECORD_BYTES = 2 * Limits.MAX_EVENT_BYTES;

    /** An account may always hold this much, so a partition that cannot commit stops no other. */
    private static final long RESERVED_BYTES = 128L << 10;

    private long usedBytes;

    /** The share of one partition. */
    public final class Account {
        private long heldBytes;
        private boolean isClosed;

        /** Returns whether a request that adds {@code byteCount} may start. */
        public boolean hasRoom(long byteCount) {
            return !isExhausted() || heldBytes + byteCount <= RESERVED_BYTES;
        }

        public boolean isExhausted() {
            return RecordBudget.this.isExhausted();
        }

        /** Adds {@code byteCount}, which is negative to release bytes. */
        public void addBytes(long byteCount) {
            if (!isClosed) {
                heldBytes += byteCount;
                usedBytes += byteCount;
            }
        }

        /** Releases everything, and ignores the lookups that complete later. */
        public void close() {
            addBytes(-heldBytes);
            isClosed = true;
        }
    }

    public boolean isExhausted() {
        return usedBytes >= LIMIT_BYTES;
    }

    public Account openAccount() {
        return new Account();
    }
}
