package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.processor.delta.KeyFingerprints;

/**
 * The deltas that a source had produced for one destination at some instant after {@code round} started.
 *
 * @param keyFingerprints of the newest deltas through {@code lastSequence}, oldest first
 */
public record SourceProof(long round, long sourceOffset, long lastSequence, byte[] keyFingerprints) {
    /**
     * Returns an upper bound of the last of these deltas that can change a key. It is not exact where sequence numbers
     * have a gap, or before the listed fingerprints.
     */
    public long findRequiredSequence(char keyFingerprint) {
        return lastSequence - KeyFingerprints.countTrailingMismatches(keyFingerprints, keyFingerprint);
    }
}
