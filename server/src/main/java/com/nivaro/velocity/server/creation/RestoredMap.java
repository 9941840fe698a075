package com.nivaro.velocity.server.creation;

import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.metadata.MetadataSnapshot;
import com.nivaro.velocity.server.storage.MetadataFile;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The cluster map that {@code velocity restore} proposes. Its cluster id is random, so that no two restores share one
 * even if their configurations do. Nodes are restored independently, so one node's proposal must become the map of all:
 * that of the lowest restored node among a waiting majority. See {@code journal/lineage.md}.
 */
public final class RestoredMap {
    /** How long a node with a lower id may be unreachable before it is passed over. */
    private static final Duration ABSENCE_TIMEOUT = Duration.ofSeconds(10);

    private final NodeConfig config;
    private final MetadataFile file;
    private long eligibleSinceNanos = System.nanoTime();

    /** What a node's answer to {@link FoundingStep.Kind#INSPECT} shows. */
    private enum PeerState {
        UNREACHABLE,
        EMPTY,
        HAS_DATA
    }

    public RestoredMap(NodeConfig config) {
        this.config = config;
        file = new MetadataFile(config.dataDirectory().resolve("restored-metadata"));
    }

    public void writeProposal(MetadataSnapshot snapshot) throws IOException {
        file.writeSnapshot(snapshot);
    }

    public boolean hasProposal() {
        return Files.exists(file.path());
    }

    /** Must precede the start of any replica, so that a node which loses its map later does not propose another. */
    public void deleteProposal() throws IOException {
        if (Files.deleteIfExists(file.path())) {
            Directories.syncPath(config.dataDirectory());
        }
    }

    /** Returns this node's proposal if it is to become the map, provided that no node turns out to have one already. */
    public @Nullable MetadataState findWinningProposal(NodeCalls calls) throws IOException {
        MetadataSnapshot proposal = file.readSnapshot();
        if (proposal == null) {
            return null;
        }
        List<NodeAddress> nodes = config.layout().getNodes();
        int waitingCount = 1;
        Set<PeerState> lowerStates = EnumSet.noneOf(PeerState.class);
        for (Map.Entry<NodeAddress, CompletableFuture<Long>> answer : NodeCalls.callNodes(
                        nodes.stream()
                                .filter(node -> node.id() != config.nodeId())
                                .toList(),
                        node -> calls.sendStep(node, new FoundingStep(FoundingStep.Kind.INSPECT, 0)))
                .entrySet()) {
            PeerState state = classifyAnswer(answer.getValue());
            waitingCount += state == PeerState.UNREACHABLE ? 0 : 1;
            if (answer.getKey().id() < config.nodeId()) {
                lowerStates.add(state);
            }
        }
        if (2 * waitingCount <= nodes.size() || lowerStates.contains(PeerState.HAS_DATA)) {
            eligibleSinceNanos = System.nanoTime();
            return null;
        }
        return !lowerStates.contains(PeerState.UNREACHABLE)
                        || System.nanoTime() - eligibleSinceNanos > ABSENCE_TIMEOUT.toNanos()
                ? proposal.state()
                : null;
    }

    private static PeerState classifyAnswer(CompletableFuture<Long> answer) {
        if (!answer.isCompletedExceptionally()) {
            return PeerState.EMPTY;
        }
        return ClusterCreation.showsCluster(answer) ? PeerState.HAS_DATA : PeerState.UNREACHABLE;
    }
}
