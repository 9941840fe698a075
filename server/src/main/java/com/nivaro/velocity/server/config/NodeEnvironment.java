package com.nivaro.velocity.server.config;

import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import java.time.InstantSource;

/** What a node takes from its build and its machine, and no setting can change. Tests substitute both. */
public record NodeEnvironment(FeatureRange supportedLevels, InstantSource wallClock) {
    public static final NodeEnvironment SYSTEM =
            new NodeEnvironment(FeatureRange.CURRENT_BUILD, InstantSource.system());
}
