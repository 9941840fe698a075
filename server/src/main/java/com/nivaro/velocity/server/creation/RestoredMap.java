package com.nivaro.velocity.server.creation;

import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.creation.BootstrapStep.Kind;
import com.nivaro.velocity.server.creation.BootstrapStep.RestoreAnswer;
import com.nivaro.velocity.server.metadata.MetadataSnapshot;
import com.nivaro.velocity.server.storage.MetadataFile;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The cluster map that {@code velocity restore} proposes. Its cluster id is random, so that no two restores share one
 * even if their configurations do. Nodes are restored independently, so one node's proposal must become the map of all:
 * that of the lowest restored node among a waiting majority. They agree on the id by single-decree Paxos, so
 * another node can finish with the same id. See {@code journal/bugs/backup/stopped-holder-of-a-restore-lock.md}.
 */
public final class RestoredMap {
    /** How long a node with a lower id may be missing before it is passed over. */
    private static final Duration ABSENCE_TIMEOUT = Duration.ofSeconds(10);

    private final NodeConfig config;
    private final MetadataFile file;
    private long eligibleSinceNanos = MonotonicClock.nanoTime();

    public RestoredMap(NodeConfig config) {
        this.config = config;
        file = new MetadataFile(config.dataDirectory().resolve("restored-metadata"));
    }

    public MetadataFile getFile() {
        return file;
    }

    public void writeProposal(MetadataSnapshot snapshot) throws IOException {
        file.writeSnapshot(snapshot);
    }

    public boolean hasProposal() {
        return Directories.checkExistence(file.path());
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
     * @param stepSender runs a step on any node, also on this one
     */
    public @Nullable MetadataState findWinningProposal(BiFunction<NodeAddress, BootstrapStep, RestoreReply> stepSender)
            throws IOException {
        MetadataSnapshot snapshot = file.readSnapshot();
        if (snapshot == null) {
            return null;
        }
        Map<NodeAddress, RestoreReply> states =
                sendStep(new BootstrapStep(Kind.QUERY, 0), config.layout().getNodes(), stepSender);
        if (!isEligible(getAnswers(states))) {
            return null;
        }
        long ballot = IdProposal.computeNextBallot(
                states.values().stream()
                        .mapToLong(RestoreReply::promisedBallot)
                        .max()
                        .orElseThrow(),
                config.nodeId());
        Map<NodeAddress, RestoreReply> promises =
                sendStep(new BootstrapStep(Kind.PROMISE, ballot), states.keySet(), stepSender);
        IdProposal proposal = canFoundIncarnation(getAnswers(promises)) ? chooseProposal(ballot, promises) : null;
        if (proposal == null) {
            return null;
        }
        // No node is locked, and so verified, before a quorum has its token.
        for (BootstrapStep step :
                List.of(new BootstrapStep(Kind.ACCEPT, ballot, proposal), new BootstrapStep(Kind.LOCK, ballot))) {
            Map<NodeAddress, RestoreAnswer> grants = getAnswers(sendStep(step, promises.keySet(), stepSender));
            grants.values().removeIf(answer -> answer == RestoreAnswer.REFUSED);
            if (!canFoundIncarnation(grants)) {
                return null;
            }
        }
        return Incarnations.assignId(snapshot.state(), proposal.clusterId());
    }

    /**
     * Continues the latest accepted proposal. If one of its nodes has another token now, an earlier disk of that node may have
     * acknowledged writes under its id. A new id then needs every node, and the result is null without them.
     */
    private @Nullable IdProposal chooseProposal(long ballot, Map<NodeAddress, RestoreReply> promises) {
        List<NodeAddress> nodes = config.layout().getNodes();
        List<Integer> currentTokens = nodes.stream()
                .map(node ->
                        promises.getOrDefault(node, RestoreReply.NOT_RESTORED).restoreToken())
                .toList();
        IdProposal newProposal = new IdProposal(ballot, UUID.randomUUID(), currentTokens);
        IdProposal latest = promises.values().stream()
                .map(RestoreReply::accepted)
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(IdProposal::ballot))
                .orElse(newProposal);
        IdProposal replacement = promises.size() == nodes.size() ? newProposal : null;
        if (latest.restoreTokens().size() != nodes.size()) {
            // The configured nodes have changed since.
            return replacement;
        }
        List<Integer> tokens = new ArrayList<>(latest.restoreTokens());
        for (int index = 0; index < nodes.size(); index++) {
            if (tokens.get(index) == IdProposal.NO_TOKEN) {
                tokens.set(index, currentTokens.get(index));
            } else if (promises.containsKey(nodes.get(index))
                    && !tokens.get(index).equals(currentTokens.get(index))) {
                return replacement;
            }
        }
        return new IdProposal(ballot, latest.clusterId(), tokens);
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

    private static Map<NodeAddress, RestoreAnswer> getAnswers(Map<NodeAddress, RestoreReply> replies) {
        Map<NodeAddress, RestoreAnswer> answers = new HashMap<>();
        replies.forEach((node, reply) -> answers.put(node, reply.answer()));
        return answers;
    }

    /** Returns the replies of the {@code recipients} that can be reached. */
    private static Map<NodeAddress, RestoreReply> sendStep(
            BootstrapStep step,
            Collection<NodeAddress> recipients,
            BiFunction<NodeAddress, BootstrapStep, RestoreReply> stepSender) {
        Map<NodeAddress, RestoreReply> replies = new HashMap<>();
        NodeCalls.callNodes(List.copyOf(recipients), node -> stepSender.apply(node, step))
                .forEach((node, reply) -> {
                    if (!reply.isCompletedExceptionally()) {
                        replies.put(node, reply.resultNow());
                    } else if (ClusterCreation.showsCluster(reply)) {
                        replies.put(node, RestoreReply.REFUSED);
                    }
                });
        return replies;
    }
}
