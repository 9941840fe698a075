package com.nivaro.velocity.protocol.upgrade;

/**
 * A behaviour that writes messages, commands or files which the previous release cannot read. A writer asks
 * {@link FeatureGate#isActive}, and a reader accepts both forms. No constant is stored or sent, so the order is free.
 */
public enum Feature {
    /** The cluster metadata and the metadata of checkpoints can have tagged sections. */
    TAGGED_SECTIONS(3),

    /** An administrator can append an event with the outcome that its decision had before. */
    RECORDED_OUTCOMES(3),

    /** Partitions record their recent epochs, and skip offsets after a restart, in place of logging a step-down. */
    EPOCH_HISTORY(3),

    /** A cluster that began at level 1 derives new decision ids from the names of streams and from unquoted keys. */
    STABLE_DECISION_IDS(3),

    /** Clients check their acknowledged offsets with {@code READ_POSITION}, and a lost one stops decisions. */
    POSITION_CHECKS(3),

    /** Shards exchange heartbeats, and tell their clients which nodes they suspect. */
    SHARD_HEARTBEATS(3),

    /** A vote says up to which entry the voter's log equals the candidate's. */
    SHARED_INDEX_IN_VOTES(3),

    /** A replica's hard state records its machine and its silent voters. */
    DISK_CONFIRMATION(3),

    /** A replica can copy a checkpoint from another node than replication has named, which checks that it is suitable. */
    SUBSTITUTE_SOURCES(3),

    /** A schema can have local keys, and the other constructs that {@code SchemaConstructs} lists. */
    SCORER_CONSTRUCTS(3),
    /** Clients can list the events of a key, and export a stream. */
    HISTORY_READS(3),
    /** Log entries omit the bytes that their appends and deltas repeat. */
    PACKED_ENTRIES(3),

    /** Replicas serve their logs to an archive, and partitions log its progress. */
    ARCHIVE(3),

    /** An operator can erase a primary key, and partitions remove its data from their files. */
    ERASURE(3),

    /** A schema version can give a column a shorter window in place. */
    SHORTENED_WINDOWS(4),

    /** The metadata of a checkpoint has a sample of each stream's event times. */
    STORED_TIME_SAMPLES(4),

    /** Manifests have checksums of the records, with which a replica proves a catch-up by records. */
    RECORD_CHECKSUMS(4),

    /** The metadata records the last backup of each target. */
    BACKUP_SCHEDULES(4),

    /** A partition sends its tombstones to the others as deltas, and tells whether an erased key had data. */
    FORWARDED_TOMBSTONES(4),

    /** A client checks that the primary key of a decision is not erased before it binds the idempotency key. */
    ERASURE_CHECKS(4),
    ;

    private final int level;

    Feature(int level) {
        this.level = level;
    }

    /** Returns the feature level that activates this feature. */
    public int getLevel() {
        return level;
    }
}
