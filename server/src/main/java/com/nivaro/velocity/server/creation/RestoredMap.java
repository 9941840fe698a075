package com.nivaro.velocity.server.creation;

import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.creation.FoundingStep.Kind;
import com.nivaro.velocity.server.creation.FoundingStep.RestoreAnswer;
import com.nivaro.velocity.server.metadata.MetadataSnapshot;
import com.nivaro.velocity.server.storage.MetadataFile;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The cluster map that {@code velocity restore} proposes. Its cluster id is random, so that no two restores share one
 * even if their configurations do. Nodes are restored independently, so one node's proposal must become the map of all:
 * that of the lowest restored node among a waiting majority, once it holds a majority of their locks. See {@code journal/lineage.md}.
 */
public final class RestoredMap {
    /** How long a node with a lower id may be missing before it is passed over. */
    private static final Duration ABSENCE_TIMEOUT = Duration.ofSeconds(10);

    private final NodeConfig config;
    private final MetadataFile file;
    private long eligibleSinceNanos = MonotonicClock.nanoTime();

    /** That of the last attempt to lock the nodes, which is released in every round until one succeeds. */
    private long attemptId;

    public RestoredMap(NodeConfig config) {
        this(config, 0);
    }

    /** Releases the locks that an earlier process of this node holds under {@code lastAttemptId}. */
    public RestoredMap(NodeConfig config, long lastAttemptId) {
        attemptId = lastAttemptId;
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

    /**
     * Returns this node's proposal if it is to become the map, provided that no node turns out to have one already.
     *
     * @param stepSender runs a step on any node, also on this one, and returns the code of its {@link RestoreAnswer}
     */
    public @Nullable MetadataState findWinningProposal(ToLongBiFunction<NodeAddress, FoundingStep> stepSender)
            throws IOException {
        MetadataSnapshot proposal = file.readSnapshot();
        if (proposal == null || !isEligible(sendStep(Kind.UNLOCK, stepSender))) {
            return null;
        }
        UUID clusterId = UUID.randomUUID();
        attemptId = clusterId.getMostSignificantBits();
        Map<NodeAddress, RestoreAnswer> grants = sendStep(Kind.LOCK, stepSender);
        grants.values().removeIf(answer -> answer == RestoreAnswer.REFUSED);
        if (!canFoundIncarnation(grants)) {
            return null;
        }
        return Incarnations.assignId(proposal.state(), clusterId);
    }

    /** The id of an attempt verifies the nodes that granted it. All others count as lost, so they must be in one zone. */
    private boolean canFoundIncarnation(Map<NodeAddress, RestoreAnswer> answers) {
        return isMajority(answers) && coversTwoZones(answers) && !mayHaveIncarnation(answers);
    }

    private boolean isEligible(Map<NodeAddress, RestoreAnswer> answers) {
        List<NodeAddress> lowerNodes = config.layout().getNodes().stream()
                .filter(node -> node.id() < config.nodeId())
                .toList();
        if (!canFoundIncarnation(answers)
                || lowerNodes.stream()
                        .anyMatch(node ->
                                answers.getOrDefault(node, RestoreAnswer.NOT_RESTORED) != RestoreAnswer.NOT_RESTORED)) {
            eligibleSinceNanos = MonotonicClock.nanoTime();
            return false;
        }
        return answers.keySet().containsAll(lowerNodes)
                || MonotonicClock.nanoTime() - eligibleSinceNanos > ABSENCE_TIMEOUT.toNanos();
    }

    /** If one node has run under the configured id, any node that does not answer may hold acknowledged writes. */
    private boolean mayHaveIncarnation(Map<NodeAddress, RestoreAnswer> answers) {
        return answers.containsValue(RestoreAnswer.REFUSED)
                || (answers.containsValue(RestoreAnswer.RESTORED_AGAIN)
                        && answers.size() < config.layout().getNodes().size());
    }

    private boolean isMajority(Map<NodeAddress, RestoreAnswer> answers) {
        return 2 * answers.size() > config.layout().getNodes().size();
    }

    private boolean coversTwoZones(Map<NodeAddress, RestoreAnswer> answers) {
        return config.layout().getNodes().stream()
                        .filter(node -> answers.get(node) != RestoreAnswer.RESTORED
                                && answers.get(node) != RestoreAnswer.RESTORED_AGAIN)
                        .map(NodeAddress::zone)
                        .distinct()
                        .count()
                <= 1;
    }

    /** Returns the answers of the nodes that can be reached. */
    private Map<NodeAddress, RestoreAnswer> sendStep(
            Kind kind, ToLongBiFunction<NodeAddress, FoundingStep> stepSender) {
        FoundingStep step = new FoundingStep(kind, attemptId);
        Map<NodeAddress, RestoreAnswer> answers = new HashMap<>();
        NodeCalls.callNodes(config.layout().getNodes(), node -> stepSender.applyAsLong(node, step))
                .forEach((node, answer) -> {
                    if (!answer.isCompletedExceptionally()) {
                        answers.put(node, RestoreAnswer.fromCode(answer.resultNow()));
                    } else if (ClusterCreation.showsCluster(answer)) {
                        answers.put(node, RestoreAnswer.REFUSED);
                    }
                });
        return answers;
    }
}
