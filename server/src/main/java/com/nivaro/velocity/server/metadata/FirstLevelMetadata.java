package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.ServiceHistory;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;

/** Converts metadata of feature level 1 to level 2. See {@code journal/design/minimum-feature-level.md}. */
public final class FirstLevelMetadata {
    private FirstLevelMetadata() {}

    public static boolean needsConversion(MetadataState state) {
        return !state.featureLevels().isLevelActive(FeatureRange.SECOND_LEVEL);
    }

    /**
     * Returns what {@code velocity upgrade finalize} of release 0.3.0 makes of {@code state}, with the same version. The
     * result depends only on {@code state}, so nodes that convert independently still have one state per version.
     */
    public static MetadataState convertState(MetadataState state) {
        if (!needsConversion(state)) {
            return state;
        }
        ServiceHistory history = state.serviceHistory();
        return state.withFeatureLevels(FeatureLevels.createFinalized(FeatureRange.SECOND_LEVEL))
                .withServiceHistory(
                        history.withRestoreOrigin(history.restoreOrigin().withNumberedDecisionIds()));
    }
}
