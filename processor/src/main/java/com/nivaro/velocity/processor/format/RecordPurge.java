package com.nivaro.velocity.processor.format;

/**
 * Tells the storage which erased keys it may remove from its files, as of one checkpoint.
 *
 * @param settledOffset no later checkpoint has data of a key that was erased up to this offset, which is that of a tombstone or 0
 * @param releasedOffset no start needs the events of a key that was erased up to this offset
 */
public record RecordPurge(Tombstones tombstones, long settledOffset, long releasedOffset) {
    public static final RecordPurge NONE = new RecordPurge(Tombstones.EMPTY, 0, 0);

    /** Returns the tombstones whose offset is at most {@code lastOffset}. */
    public Tombstones selectTombstones(long lastOffset) {
        return new Tombstones(tombstones.listEntries().stream()
                .filter(entry -> entry.offset() <= lastOffset)
                .toList());
    }
}
