package com.nivaro.velocity.processor.window.record;

import static com.nivaro.velocity.processor.window.KeyIndex.NO_ID;

import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.memory.RawMemory;
import com.nivaro.velocity.processor.window.WindowKey;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * The record of a {@link RecordTable} that is being read or changed. One that is new or outgrows its block is changed in a
 * buffer, so that it moves to another block at most once.
 */
final class OpenRecord implements AutoCloseable {
    private static final int MIN_BUFFER_BYTES = 256;

    private final RecordTable table;
    private @Nullable MemorySegment buffer;
    /** The {@link WindowKey#getSerial} of the key whose stored record is open, or 0. It spares the next lookup of that key. */
    private long keySerial;

    private @Nullable WindowKey openKey;
    private int hash;
    private int id;
    private long address;
    private int length;
    private int contentOffset;
    private boolean hasSpilledSection;

    /** The size of the block of {@link #id}, or 0 while the record is unchanged. */
    private int blockBytes;

    /** The bytes that are usable at {@link #address}, or 0 while the record is unchanged. */
    private int capacity;

    OpenRecord(RecordTable table) {
        this.table = table;
    }

    /** Opens the record of a key, or returns false if it has none. */
    @SuppressWarnings("ReferenceEquality")
    boolean tryOpenKey(WindowKey key) {
        if (key.getSerial() == keySerial && key == openKey) {
            return true;
        }
        int foundId = table.findKey(key);
        if (foundId == NO_ID) {
            keySerial = 0;
            return false;
        }
        openId(key.getHash(), foundId);
        openKey = key;
        keySerial = key.getSerial();
        return true;
    }

    /** Opens the record of a key, which is empty if it had none. {@link #storeChanges} must follow. */
    void openOrCreateKey(WindowKey key) {
        if (!tryOpenKey(key)) {
            hash = key.getHash();
            id = NO_ID;
            length = 0;
            moveToBuffer(RecordTable.computeMaxContentOffset(key));
            contentOffset = table.storeKey(address, key);
            length = contentOffset;
            hasSpilledSection = false;
        }
    }

    void openId(int keyHash, int recordId) {
        keySerial = 0;
        hash = keyHash;
        id = recordId;
        address = table.getAddress(recordId);
        length = RecordTable.getLength(address);
        contentOffset = RecordTable.getContentOffset(address);
        hasSpilledSection = RecordTable.hasSpilledSection(address);
        blockBytes = 0;
        capacity = 0;
    }

    /** Opens a record without a key that is in no table, and has these bytes as its content. */
    void openCopy(byte[] array, int offset, int contentLength) {
        id = NO_ID;
        length = 0;
        contentOffset = Long.BYTES;
        moveToBuffer(contentOffset + contentLength);
        RawMemory.putBytes(address + contentOffset, array, offset, contentLength);
        length = contentOffset + contentLength;
    }

    /** Returns an address that is valid until the next {@link #resizeRange}. */
    long getAddress() {
        return address;
    }

    int getLength() {
        return length;
    }

    int getContentOffset() {
        return contentOffset;
    }

    /** The result can be true after the last spilled section has been removed. */
    boolean hasSpilledSection() {
        return hasSpilledSection;
    }

    void setHasSpilledSection(boolean isSpilled) {
        if (isSpilled != hasSpilledSection) {
            beginChange();
            hasSpilledSection = isSpilled;
        }
    }

    /** Moves the bytes from {@code endOffset} on by {@code difference}. */
    void resizeRange(int endOffset, int difference) {
        beginChange();
        if (length + difference > capacity) {
            if (length + difference > RecordTable.MAX_RECORD_BYTES) {
                throw new IllegalStateException("a window record cannot have length=%s".formatted(length + difference));
            }
            moveToBuffer(length + difference);
        }
        if (endOffset < length) {
            RawMemory.copyBytes(address + endOffset, address + endOffset + difference, (long) length - endOffset);
        }
        length += difference;
    }

    /** Makes {@link #storeChanges} use a new block, which is in the lowest slab that has room. */
    void requestMove() {
        beginChange();
        moveToBuffer(length);
    }

    /** Updates the table after a change of the length. It removes a record without content. */
    void storeChanges() {
        if (capacity == 0) {
            return;
        }
        capacity = 0;
        keySerial = 0;
        if (length == contentOffset) {
            table.releaseKey(address);
            replaceBlock(NO_ID);
            return;
        }
        RecordTable.setHeader(address, length, contentOffset, hasSpilledSection);
        int requiredBytes = RecordTable.computeBlockBytes(length, contentOffset);
        if (id == NO_ID || requiredBytes != blockBytes || address != table.getAddress(id)) {
            int nextId = table.allocateRecord(requiredBytes);
            RawMemory.copyBytes(address, table.getAddress(nextId), length);
            replaceBlock(nextId);
        }
    }

    @Override
    public void close() {
        if (buffer != null) {
            NativeMemory.free(buffer);
            buffer = null;
        }
    }

    private void beginChange() {
        if (capacity == 0) {
            blockBytes = RecordTable.computeBlockBytes(length, contentOffset);
            capacity = Math.min(blockBytes, RecordTable.MAX_RECORD_BYTES);
        }
    }

    private void replaceBlock(int nextId) {
        if (id != NO_ID) {
            table.index.replaceId(hash, id, nextId);
            table.freeRecord(id, blockBytes);
        } else if (nextId != NO_ID) {
            table.index.insertId(hash, nextId);
        }
    }

    private void moveToBuffer(int requiredBytes) {

        MemorySegment previous = buffer;
        MemorySegment next = previous != null && previous.byteSize() >= requiredBytes
                ? previous
                : NativeMemory.allocate(Math.max(MIN_BUFFER_BYTES, 2 * Integer.highestOneBit(requiredBytes)));
        if (length > 0) {
            RawMemory.copyBytes(address, next.address(), length);
        }
        if (previous != null && previous.address() != next.address()) {
            NativeMemory.free(previous);
        }
        buffer = next;
        address = next.address();
        capacity = (int) Math.min(next.byteSize(), RecordTable.MAX_RECORD_BYTES);
    }
}
