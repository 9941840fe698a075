package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.processor.memory.BlockPool;
import com.nivaro.velocity.processor.memory.RawMemory;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The values of primary and local keys just before each event that asked for them, for the answers to its retries. They are
 * kept off the heap, in blocks that are also chunks of the {@link WindowInputLog}. They need feature level 3.
 *
 * <p>A block is the {@code u8} chunk type and its events. An event is the {@code var} offset and the {@code signed} log
 * time, each less that of the previous event, and a {@code var} length. Then each key has its {@code var} index, a {@code
 * var} length, a {@code u8} that is 1 if the time was uncertain, its {@link CompactValues} and its {@linkplain KeyWindows#writeHashIds hash ids}.
 */
public final class RecentValues implements AutoCloseable {
    public static final long RETENTION_MILLIS = TimeUnit.MINUTES.toMillis(5);

    /** Two integers of 64 bits, and one of 32. */
    private static final int MAX_EVENT_HEADER_BYTES = 25;

    private static final int FREED_BLOCKS_PER_SWEEP = 16;

    private record Block(long address, int length, long lastTime) {
        int getCapacity() {
            return Math.max(length, BlockPool.BLOCK_BYTES);
        }
    }

    private final WindowInputLog inputLog;
    private final NavigableMap<Long, Block> blocksByFirstOffset = new TreeMap<>();
    private final ByteWriter openBlock = new ByteWriter();
    private final ByteWriter copiedBlock = new ByteWriter();
    private final ByteReader reader = new ByteReader();

    /** The keys of the event that was last begun or opened. */
    private final ByteWriter event = new ByteWriter();

    private long eventOffset = -1;
    private long eventTime;
    private long copiedFirstOffset = -1;

    // The result of the last search: its block, its event, and where that ends in the block.
    private long foundFirstOffset = -1;
    private long foundOffset;
    private long foundTime;
    private int foundEnd;

    private long firstOpenOffset;
    private long lastOpenOffset;
    private long lastOpenTime;
    private long allocatedBytes;

    RecentValues(WindowInputLog inputLog) {
        this.inputLog = inputLog;
    }

    /** Starts the values before the event at {@code offset}, which exceeds those of all earlier calls. */
    public void beginEvent(long offset, long logTime) {
        event.clear();
        eventOffset = offset;
        eventTime = logTime;
    }

    /** Adds the totals that {@code key} has loaded at the log time of {@link #beginEvent}. */
    public void addLoadedValues(KeyWindows key, boolean isTimeUncertain) {
        int prefixOffset =
                SizePrefix.beginContent(event.writeVarLong(key.getDefinition().index()));
        key.getResults().writeCompactValues(event.writeBoolean(isTimeUncertain));
        key.writeHashIds(event);
        SizePrefix.endContent(event, prefixOffset);
    }

    public void endEvent() {
        if (openBlock.getSize() + MAX_EVENT_HEADER_BYTES + event.getSize() > BlockPool.BLOCK_BYTES) {
            sealBlock();
        }
        if (openBlock.isEmpty()) {
            openBlock.writeByte(WindowInputLog.RECENT_VALUES_CHUNK);
            firstOpenOffset = eventOffset;
            lastOpenOffset = 0;
            lastOpenTime = 0;
        }
        openBlock
                .writeVarLong(eventOffset - lastOpenOffset)
                .writeSignedVarLong(eventTime - lastOpenTime)
                .writeVarLong(event.getSize())
                .writeBytes(event.getArray(), 0, event.getSize());
        lastOpenOffset = eventOffset;
        lastOpenTime = eventTime;
    }

    /** Selects the event at {@code offset} for the methods below, or returns false if it has no values at {@code logTime}. */
    public boolean tryOpenEvent(long offset, long logTime) {
        return (offset == eventOffset || tryLoadEvent(offset)) && logTime - eventTime <= RETENTION_MILLIS;
    }

    /** Returns the log time of the open event. */
    public long getAsOf() {
        return eventTime;
    }

    public boolean hasKey(int keyIndex) {
        return trySeekKey(keyIndex);
    }

    /** Writes a key that the open event {@linkplain #hasKey has}, in the {@code aggregates} encoding and with its hash ids. */
    public void writeValues(int keyIndex, ByteWriter answer) {
        if (!trySeekKey(keyIndex)) {
            throw new IllegalStateException("offset=%s has no values of keyIndex=%s".formatted(eventOffset, keyIndex));
        }
        int start = answer.getSize();
        boolean isTimeUncertain = reader.readBoolean();
        CompactValues.expandValues(reader, eventTime, answer);
        answer.writeBytes(reader.getArray(), reader.getOffset(), reader.getRemaining());
        if (isTimeUncertain) {
            AggregateValues.markAllIncomplete(answer, start);
        }
    }

    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** Ends the open block, and adds it to the next checkpoint. */
    public void sealBlock() {
        if (!openBlock.isEmpty()) {
            storeBlock(openBlock.getArray(), openBlock.getSize(), firstOpenOffset, lastOpenTime);
            inputLog.addChunk(openBlock, lastOpenTime + RETENTION_MILLIS + 1);
            openBlock.clear();
        }
    }

    /** Restores a block of a checkpoint, unless it has expired at {@code logTime}. */
    public void restoreBlock(byte[] chunk, long logTime) {
        reader.wrap(chunk).readByte();
        long firstOffset = reader.readVarLong();
        long time = reader.readSignedVarLong();
        for (reader.skipBytes(reader.readVarInt()); reader.hasRemaining(); reader.skipBytes(reader.readVarInt())) {
            reader.readVarLong();
            time += reader.readSignedVarLong();
        }
        if (!isExpired(time, logTime) && !blocksByFirstOffset.containsKey(firstOffset)) {
            storeBlock(chunk, chunk.length, firstOffset, time);
        }
    }

    /** Frees some expired blocks, and returns whether more are due. */
    boolean sweep(long logTime) {
        for (int count = 0; count < FREED_BLOCKS_PER_SWEEP; count++) {
            if (blocksByFirstOffset.isEmpty()
                    || !isExpired(blocksByFirstOffset.firstEntry().getValue().lastTime, logTime)) {
                return false;
            }
            freeFirstBlock();
        }
        return true;
    }

    @Override
    public void close() {
        while (!blocksByFirstOffset.isEmpty()) {
            freeFirstBlock();
        }
    }

    /** A block from before log time was set back must not delay the freeing of later ones. */
    private static boolean isExpired(long time, long logTime) {
        return Math.abs(logTime - time) > RETENTION_MILLIS;
    }

    private void storeBlock(byte[] array, int length, long firstOffset, long lastTime) {
        Block block = new Block(BlockPool.acquireBlock(Math.max(length, BlockPool.BLOCK_BYTES)), length, lastTime);
        RawMemory.putBytes(block.address, array, 0, length);
        blocksByFirstOffset.put(firstOffset, block);
        allocatedBytes += block.getCapacity();
    }

    private void freeFirstBlock() {
        Block block = blocksByFirstOffset.pollFirstEntry().getValue();
        BlockPool.releaseBlock(block.address, block.getCapacity());
        allocatedBytes -= block.getCapacity();
    }

    private boolean tryLoadEvent(long offset) {
        if (!openBlock.isEmpty() && offset >= firstOpenOffset) {
            return tryLoadEvent(openBlock, firstOpenOffset, offset);
        }
        Map.Entry<Long, Block> entry = blocksByFirstOffset.floorEntry(offset);
        if (entry == null) {
            return false;
        }
        Block block = entry.getValue();
        if (copiedFirstOffset != entry.getKey()) {
            copiedFirstOffset = entry.getKey();
            copiedBlock.clear();
            copiedBlock.reserveBytes(block.length);
            RawMemory.getBytes(block.address, copiedBlock.getArray(), 0, block.length);
        }
        return tryLoadEvent(copiedBlock, copiedFirstOffset, offset);
    }

    /** First answers ask in the order of their offsets, so a search continues after the previous result. */
    private boolean tryLoadEvent(ByteWriter block, long firstOffset, long offset) {
        boolean continues = foundOffset < offset && foundFirstOffset == firstOffset;
        reader.wrap(block.getArray(), 0, block.getSize()).skipBytes(continues ? foundEnd : 1);
        long currentOffset = continues ? foundOffset : 0;
        long time = continues ? foundTime : 0;
        while (reader.hasRemaining() && currentOffset < offset) {
            currentOffset += reader.readVarLong();
            time += reader.readSignedVarLong();
            int length = reader.readVarInt();
            int start = reader.skipBytes(length);
            if (currentOffset == offset) {
                foundFirstOffset = firstOffset;
                foundOffset = offset;
                foundTime = time;
                foundEnd = start + length;
                beginEvent(offset, time);
                event.writeBytes(block.getArray(), start, length);
                return true;
            }
        }
        return false;
    }

    /** Leaves {@link #reader} with the values of the key. */
    private boolean trySeekKey(int keyIndex) {
        reader.wrap(event.getArray(), 0, event.getSize());
        while (reader.hasRemaining()) {
            boolean isFound = reader.readVarInt() == keyIndex;
            int length = reader.readVarInt();
            if (isFound) {
                reader.wrap(event.getArray(), reader.getOffset(), length);
                return true;
            }
            reader.skipBytes(length);
        }
        return false;
    }
}
