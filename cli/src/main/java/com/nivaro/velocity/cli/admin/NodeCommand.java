package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.client.VelocityClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.JsonNodeFactory;

/** {@code velocity node}. */
@Command(
        name = "node",
        description = "Add, drain, remove and check nodes.",
        subcommands = {
            MembershipCommands.AddCommand.class,
            MembershipCommands.DrainCommand.class,
            MembershipCommands.RemoveCommand.class,
            MembershipCommands.ReplaceCommand.class,
            SafeToStopCommand.class,
            NodeCommand.AcceptDataLossCommand.class
        })
public final class NodeCommand {
    @Command(
            name = "accept-data-loss",
            description = "Let a node vote without proof that its disk is current. Acknowledged writes can be lost,"
                    + " and a refund can then be approved again. Use it only when `status` names it.")
    static final class AcceptDataLossCommand extends ClientCommand {
        @Parameters(paramLabel = "NODE_ID")
        private int nodeId;

        @Override
        protected Output sendRequests(VelocityClient client) {
            client.acceptDataLoss(nodeId);
            return new Output(JsonNodeFactory.instance
                    .objectNode()
                    .put("status", "accepted")
                    .put("node_id", nodeId)
                    .toString());
        }
    }
}
