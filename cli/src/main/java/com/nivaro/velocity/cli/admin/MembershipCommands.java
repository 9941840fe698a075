package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.client.VelocityClientBuilder;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.NodeState;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.testkit.cluster.ClusterScaler;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code velocity node} that change the set of nodes. */
final class MembershipCommands {
    private MembershipCommands() {}

    /** Names a new node that the operator starts. Without these options, a local cluster starts its own. */
    static final class NewNodeOptions {
        @Option(names = "--id", paramLabel = "NODE_ID", description = "The new node's node_id.")
        private @Nullable Integer nodeId;

        @Option(names = "--address", paramLabel = "HOST:PORT", description = "The new node's address.")
        private @Nullable String address;

        MetadataState addNodes(ClusterScaler scaler, List<String> zones, List<Integer> drainedNodeIds) {
            if (nodeId == null && address == null) {
                return scaler.addLocalNodes(zones, drainedNodeIds);
            }
            if (nodeId == null || address == null || zones.size() != 1) {
                throw new IllegalArgumentException("--id and --address go together, and name one node");
            }
            InetSocketAddress parsed = VelocityClientBuilder.parseAddress(address);
            return scaler.submitRebalance(
                    List.of(new NodeAddress(nodeId, zones.getFirst(), parsed.getHostString(), parsed.getPort())),
                    drainedNodeIds);
        }
    }

    @Command(name = "add", description = "Add a node, and move a share of its zone's replicas to it.")
    static final class AddCommand extends PlacementCommand {
        private static final int MAX_COUNT = 300;

        @Option(names = "--zone", description = "Default with --directory: the zone with the fewest nodes.")
        private @Nullable String zone;

        @Option(names = "--count", paramLabel = "N", description = "How many local nodes to start (default: 1).")
        private int nodeCount = 1;

        @Mixin
        private NewNodeOptions newNode = new NewNodeOptions();

        @Mixin
        private WaitOption waitOption = new WaitOption();

        @Override
        MetadataState changePlacement(VelocityClient client, ClusterScaler scaler) {
            if (nodeCount < 1 || nodeCount > MAX_COUNT) {
                throw new IllegalArgumentException("--count=%s is outside 1 to %s".formatted(nodeCount, MAX_COUNT));
            }
            if (zone == null && newNode.nodeId != null) {
                throw new IllegalArgumentException("--id needs --zone");
            }
            List<String> zones = zone == null ? scaler.chooseZones(nodeCount) : Collections.nCopies(nodeCount, zone);
            return waitOption.waitIfRequested(scaler, newNode.addNodes(scaler, zones, List.of()));
        }
    }

    @Command(name = "drain", description = "Move all replicas off nodes, to the other nodes of their zones.")
    static final class DrainCommand extends PlacementCommand {
        @Parameters(paramLabel = "NODE_ID", arity = "1..*")
        private List<Integer> nodeIds = List.of();

        @Mixin
        private WaitOption waitOption = new WaitOption();

        @Override
        MetadataState changePlacement(VelocityClient client, ClusterScaler scaler) {
            MetadataState state = waitOption.waitIfRequested(scaler, scaler.submitRebalance(List.of(), nodeIds));
            for (int nodeId : nodeIds) {
                if (state.layout().findNode(nodeId) != null
                        && state.layout().getNodeState(nodeId) == NodeState.ACTIVE) {
                    throw new VelocityException(
                            ErrorCode.INVALID_INPUT,
                            "another command has cancelled the drain of node %s".formatted(nodeId));
                }
            }
            return state;
        }
    }

    @Command(
            name = "remove",
            description = "Remove drained nodes. With --directory, also stop them and delete their data.")
    static final class RemoveCommand extends PlacementCommand {
        @Parameters(paramLabel = "NODE_ID", arity = "1..*")
        private List<Integer> nodeIds = List.of();

        @Override
        MetadataState changePlacement(VelocityClient client, ClusterScaler scaler) {
            return scaler.removeNodes(nodeIds);
        }
    }

    @Command(
            name = "replace",
            description = "Add a node to the zone of NODE_ID, which may be dead, then drain and remove that.")
    static final class ReplaceCommand extends PlacementCommand {
        @Parameters(paramLabel = "NODE_ID")
        private int nodeId;

        @Mixin
        private NewNodeOptions newNode = new NewNodeOptions();

        @Override
        MetadataState changePlacement(VelocityClient client, ClusterScaler scaler) {
            String zone = client.getLayout().getNode(nodeId).zone();
            waitForMoves(scaler, newNode.addNodes(scaler, List.of(zone), List.of(nodeId)));
            return scaler.removeNodes(List.of(nodeId));
        }
    }
}
