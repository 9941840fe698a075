package com.nivaro.velocity.storage.history.segment;

/** What shows that a store has every record of its log. The order of the constants is stored. */
public enum Completeness {
    /** Nothing. Releases before feature level 4 can read the store. */
    UNCHECKED,
    /** Its segments have {@link Extents}, but it may lack records that were put before their first checksum. */
    CHECKSUMMED,
    /** It has had checksums from its first record on, or has since been compared with the other replicas. */
    PROVEN
}
