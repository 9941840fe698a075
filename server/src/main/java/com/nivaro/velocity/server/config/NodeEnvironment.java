package com.nivaro.velocity.server.config;

import com.nivaro.velocity.engine.host.ShardHost;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.storage.wal.WalOptions;
import java.time.Duration;
import java.time.InstantSource;

/**
 * What a node takes from its build and its machine, and no setting can change. Tests and the warm-up substitute them.
 *
 * @param heapBytes from which the node derives how much of its log it keeps in memory
 */
public record NodeEnvironment(
        FeatureRange supportedLevels,
        InstantSource wallClock,
        long heapBytes,
        int logSegmentBytes,
        Duration digestInterval) {
    public static final NodeEnvironment SYSTEM =
            new NodeEnvironment(FeatureRange.CURRENT_BUILD, InstantSource.system());

    public NodeEnvironment(FeatureRange supportedLevels, InstantSource wallClock) {
        this(
                supportedLevels,
                wallClock,
                Runtime.getRuntime().maxMemory(),
                WalOptions.DEFAULT_SEGMENT_BYTES,
                ShardHost.DEFAULT_DIGEST_INTERVAL);
    }
}
