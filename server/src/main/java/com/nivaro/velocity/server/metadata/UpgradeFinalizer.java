package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import java.util.ArrayList;
import java.util.List;

/**
 * Raises the feature level in two commits. The first makes the level required, and the second makes it active once every
 * node has stored the first. So no node holds data of a level below which it could still be rolled back.
 */
final class UpgradeFinalizer {
    private UpgradeFinalizer() {}

    /** Returns the state after the next step, which is {@code state} while a node has yet to store the first. */
    static MetadataState advanceLevels(MetadataState state, int level, Observations observations) {
        FeatureLevels levels = state.featureLevels();
        if (level <= levels.activeLevel()) {
            return state;
        }
        List<String> obstacles = new ArrayList<>();
        boolean isStoredEverywhere = true;
        for (NodeAddress node : state.layout().getNodes()) {
            NodeReport report = observations.findLiveReport(node.id());
            if (report == null) {
                obstacles.add("node %s does not report, so start it or remove it".formatted(node.id()));
            } else if (!report.supportedLevels().supportsLevel(level)) {
                obstacles.add("node %s supports %s, so upgrade it".formatted(node.id(), report.supportedLevels()));
            } else {
                isStoredEverywhere &= report.storedLevels().requiredLevel() >= level;
            }
        }
        if (!obstacles.isEmpty()) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    "feature level %s needs every node: %s".formatted(level, String.join("; ", obstacles)));
        }
        return state.withFeatureLevels(new FeatureLevels(
                isStoredEverywhere ? level : levels.activeLevel(), Math.max(level, levels.requiredLevel())));
    }
}
