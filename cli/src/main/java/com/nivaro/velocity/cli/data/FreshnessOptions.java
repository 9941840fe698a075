package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.Token;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** How current the answer of a read must be. */
final class FreshnessOptions {
    @Option(names = "--min-position", paramLabel = "TOKEN", description = "Reflect at least this token. Repeatable.")
    private List<String> tokens = new ArrayList<>();

    @Option(names = "--max-staleness", paramLabel = "DURATION", description = "Accept an answer this old (default: 0).")
    private Duration maxStaleness = Duration.ZERO;

    @Option(names = "--node", paramLabel = "ID", description = "Ask only this node.")
    private int nodeId = NodeAddress.NO_NODE;

    ReadOptions createOptions() {
        ReadOptions options =
                ReadOptions.DEFAULTS.withMaxStaleness(maxStaleness).withPinnedNode(nodeId);
        for (String token : tokens) {
            options = options.withMinPosition(Token.parse(token));
        }
        return options;
    }
}
