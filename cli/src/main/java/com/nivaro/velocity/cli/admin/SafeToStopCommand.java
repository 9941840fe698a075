package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.client.StopSafety;
import com.nivaro.velocity.client.VelocityClient;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** {@code velocity node safe-to-stop}. */
@Command(
        name = "safe-to-stop",
        description = "Exit with 0 if two zones can serve every partition without these nodes, else with 1.")
final class SafeToStopCommand extends ClientCommand {
    @Parameters(paramLabel = "NODE_ID", arity = "1..*")
    private List<Integer> nodeIds = List.of();

    @Override
    protected Output sendRequests(VelocityClient client) {
        ClusterStatus status = client.getStatus();
        List<String> obstacles = new StopSafety(client.getLayout(), status).findObstacles(nodeIds);
        ObjectNode json = JsonNodeFactory.instance.objectNode().put("safe", obstacles.isEmpty());
        obstacles.forEach(json.putArray("reasons")::add);
        return obstacles.isEmpty()
                ? new Output(json.toString(), "safe to stop\n")
                : new Output(
                        json.toString(),
                        obstacles.stream()
                                .map(reason -> "not safe: " + reason + "\n")
                                .collect(Collectors.joining()),
                        ExitCode.SOFTWARE);
    }
}
