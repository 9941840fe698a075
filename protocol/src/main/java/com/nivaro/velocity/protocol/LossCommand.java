package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The arguments of {@code velocity node accept-data-loss}.
 *
 * @param nodeId the node whose replicas continue from the best remaining log
 * @param givenUpNodeIds the silent nodes that they no longer wait for
 */
public record LossCommand(int nodeId, Set<Integer> givenUpNodeIds) {
    /** Reads the body of {@code ACCEPT_DATA_LOSS}. An empty one gives up no node. */
    public static Set<Integer> readGivenUpNodeIds(ByteReader body) {
        return body.hasRemaining() ? Set.copyOf(body.readList(ByteReader::readVarInt)) : Set.of();
    }

    public static void writeGivenUpNodeIds(ByteWriter body, Set<Integer> givenUpNodeIds) {
        body.writeList(givenUpNodeIds.stream().sorted().toList(), (id, target) -> target.writeVarLong(id));
    }

    public String formatCommandLine() {
        String command = "velocity node accept-data-loss " + nodeId;
        return givenUpNodeIds.isEmpty()
                ? command
                : givenUpNodeIds.stream()
                        .sorted()
                        .map(String::valueOf)
                        .collect(Collectors.joining(",", command + " --give-up ", ""));
    }
}
