package com.nivaro.velocity.cli.admin;

import static com.nivaro.velocity.protocol.upgrade.FeatureRange.MAX_LEVEL_COUNTER;
import static com.nivaro.velocity.protocol.upgrade.FeatureRange.MIN_LEVEL_COUNTER;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.cli.common.TextTable;
import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The cluster's feature levels, and those that its nodes support. */
record UpgradeStatus(FeatureLevels levels, List<ClusterStatus.Node> nodes) {
    /** Returns the highest level of any node, so that finalization names the nodes that still lack it. */
    int getTargetLevel() {
        return nodes.stream()
                .map(UpgradeStatus::findRange)
                .filter(Objects::nonNull)
                .mapToInt(FeatureRange::maxLevel)
                .reduce(levels.requiredLevel(), Math::max);
    }

    void requireReachableNodes() {
        List<Integer> unreachableIds = listNodeIds(Objects::isNull);
        if (!unreachableIds.isEmpty()) {
            throw new VelocityException(
                    ErrorCode.NO_QUORUM,
                    "nodes %s do not report their feature levels; start or remove them".formatted(unreachableIds));
        }
    }

    ClientCommand.Output createOutput() {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("feature_level", levels.activeLevel())
                .put("required_feature_level", levels.requiredLevel())
                .put("can_finalize", canFinalize());
        ArrayNode jsonNodes = json.putArray("nodes");
        TextTable table = new TextTable("node", "zone", "supported levels");
        for (ClusterStatus.Node node : nodes) {
            FeatureRange range = findRange(node);
            table.addRow(node.id(), node.zone(), range == null ? "unknown" : range);
            ObjectNode jsonNode = jsonNodes.addObject().put("id", node.id()).put("reachable", node.reachable());
            if (range != null) {
                jsonNode.put(MIN_LEVEL_COUNTER, range.minLevel()).put(MAX_LEVEL_COUNTER, range.maxLevel());
            }
        }
        return new ClientCommand.Output(
                json.toString(),
                table.formatTable() + "feature level " + levels.activeLevel() + " is active; " + describeNextStep()
                        + "\n");
    }

    private boolean canFinalize() {
        return getTargetLevel() > levels.activeLevel() && listBlockingNodeIds().isEmpty();
    }

    private String describeNextStep() {
        int level = getTargetLevel();
        if (level == levels.activeLevel()) {
            return "no reachable node supports a higher one";
        }
        String nextStep = canFinalize()
                ? "`velocity upgrade finalize` activates level " + level
                : "level %s needs nodes %s to run the new release".formatted(level, listBlockingNodeIds());
        return nextStep
                + (levels.requiredLevel() > levels.activeLevel()
                        ? ". Finalization has begun, so no rollback is possible"
                        : ". A rollback is still possible");
    }

    private List<Integer> listBlockingNodeIds() {
        int level = getTargetLevel();
        return listNodeIds(range -> range == null || !range.supportsLevel(level));
    }

    private List<Integer> listNodeIds(Predicate<@Nullable FeatureRange> condition) {
        return nodes.stream()
                .filter(node -> condition.test(findRange(node)))
                .map(ClusterStatus.Node::id)
                .toList();
    }

    /** Returns null for a node that is unreachable. */
    private static @Nullable FeatureRange findRange(ClusterStatus.Node node) {
        Long minLevel = node.counters().get(MIN_LEVEL_COUNTER);
        Long maxLevel = node.counters().get(MAX_LEVEL_COUNTER);
        return minLevel == null || maxLevel == null ? null : new FeatureRange(minLevel.intValue(), maxLevel.intValue());
    }
}
