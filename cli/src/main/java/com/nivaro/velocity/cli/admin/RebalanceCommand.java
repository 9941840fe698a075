package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.testkit.cluster.ClusterScaler;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code velocity rebalance}. */
@Command(name = "rebalance", description = "Move replicas and ownership so that the nodes carry similar load.")
public final class RebalanceCommand extends PlacementCommand {
    @Option(names = "--dry-run", description = "Print the moves, and make none.")
    private boolean isDryRun;

    @Option(names = "--cancel", description = "Cancel all running and planned moves, and the drains that need them.")
    private boolean isCancellation;

    @Mixin
    private WaitOption waitOption = new WaitOption();

    @Override
    MetadataState changePlacement(VelocityClient client, ClusterScaler scaler) {
        MetadataCommand command = isCancellation
                ? new MetadataCommand.CancelMoves()
                : new MetadataCommand.Rebalance(List.of(), List.of());
        MetadataState planned = client.submitMetadataCommand(command, isDryRun);
        return isDryRun ? planned : waitOption.waitIfRequested(scaler, planned);
    }
}
