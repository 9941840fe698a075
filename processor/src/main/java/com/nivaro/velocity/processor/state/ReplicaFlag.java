package com.nivaro.velocity.processor.state;

/** What the comparison of digests knows about one replica's state. It is stored beside the checkpoint, and not copied with it. */
public enum ReplicaFlag {
    /** The state was fetched, and both peers have yet to agree with all of it. A copy cannot confirm its source. */
    COPIED,

    /** The state differs from another replica's, and no third one has confirmed it. */
    DISPUTED,

    /** The state differs from that of two others that agree. */
    OUTVOTED,

    /** A diverged state may have sent wrong deltas, whose destinations have yet to learn that. */
    SUSPECT_DELTAS
}
