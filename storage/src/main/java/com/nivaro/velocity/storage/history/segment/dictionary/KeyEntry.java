package com.nivaro.velocity.storage.history.segment.dictionary;

/** A primary key's ordinal, and the number of the newest block with the first version of one of its events. */
public record KeyEntry(int ordinal, int newestBlock) {
    public static final KeyEntry ABSENT = new KeyEntry(Dictionary.NO_ORDINAL, Dictionary.NO_BLOCK);
}
