package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.upgrade.Feature;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import com.nivaro.velocity.server.metadata.DecisionIdRules;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code velocity upgrade}. */
@Command(
        name = "upgrade",
        description = "Show the feature levels of a rolling upgrade, or finalize it.",
        subcommands = {UpgradeCommand.Status.class, UpgradeCommand.Finalize.class})
public final class UpgradeCommand {
    private UpgradeCommand() {}

    @Command(
            name = "status",
            description = "Print the cluster's feature level, and the levels that each node supports.")
    static final class Status extends ClientCommand {
        @Override
        protected Output sendRequests(VelocityClient client) {
            return new UpgradeStatus(
                            client.getMetadata().featureLevels(),
                            client.getStatus().nodes())
                    .createOutput();
        }
    }

    @Command(
            name = "finalize",
            description = "Activate the feature level of the new release. No rollback is possible afterwards.")
    static final class Finalize extends ClientCommand {
        private static final Duration RETRY_DELAY = Duration.ofMillis(100);
        private static final Duration STORE_TIMEOUT = Duration.ofSeconds(30);

        @Option(
                names = "--allow-new-decision-ids",
                description =
                        "End the rules for decision ids from before release 0.3.0, although the cluster has lost requests.")
        private boolean allowsNewDecisionIds;

        @Override
        protected Output sendRequests(VelocityClient client) {
            UpgradeStatus status = new UpgradeStatus(
                    client.getMetadata().featureLevels(), client.getStatus().nodes());
            status.requireReachableNodes();
            int level = status.getTargetLevel();
            long deadlineNanos = System.nanoTime() + STORE_TIMEOUT.toNanos();
            while (true) {
                MetadataState state = client.submitMetadataCommand(
                        new MetadataCommand.FinalizeUpgrade(level, allowsNewDecisionIds), false);
                FeatureLevels levels = state.featureLevels();
                if (levels.activeLevel() >= level) {
                    if (levels.isActive(Feature.STABLE_DECISION_IDS) && DecisionIdRules.hasOldRules(state)) {
                        System.err.println(
                                "The cluster keeps its old rules for decision ids, because it was restored or has accepted data loss."
                                        + " Once no lost request will be repeated, run this command again with --allow-new-decision-ids.");
                    }
                    return new UpgradeStatus(levels, status.nodes()).createOutput();
                }
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new VelocityException(
                            ErrorCode.NO_QUORUM,
                            "a node has not stored feature level %s; check `velocity status`".formatted(level));
                }
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
        }
    }
}
