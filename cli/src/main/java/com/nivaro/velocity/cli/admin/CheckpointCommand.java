package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.client.VelocityClient;
import picocli.CommandLine.Command;
import tools.jackson.databind.node.JsonNodeFactory;

/** {@code velocity checkpoint}. */
@Command(name = "checkpoint", description = "Checkpoint every replica now, and wait until the checkpoints are durable.")
public final class CheckpointCommand extends ClientCommand {
    @Override
    protected Output sendRequests(VelocityClient client) {
        client.checkpoint();
        return new Output(JsonNodeFactory.instance
                .objectNode()
                .put("status", "checkpointed")
                .toString());
    }
}
