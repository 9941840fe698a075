package com.nivaro.velocity.raft.verification;

import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.log.ConfigurationEntries;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.quorum.Configuration;
import com.nivaro.velocity.raft.quorum.Membership;
import java.util.List;

/**
 * Continues from a log whose voters completed moves have deleted, after accepted data loss. The first unverified voter of
 * the cluster map appends the map's voters in a new timeline.
 *
 * <p>All holders first answer in that epoch, which equals a unanimous election: no earlier epoch commits any more, and a
 * later owner's log supersedes the entry. They store no vote, so the epoch is one that neither an election nor another
 * voter's replacement can use. See {@code journal/bugs/data-loss/slow-survivor-given-up.md}.
 */
final class VoterReplacement {
    /** Separates the epochs of a timeline in which each of three voters may replace the voters. An election adds only 1. */
    private static final long EPOCH_SPACING = Timelines.EPOCHS_PER_TIMELINE / 4;

    private final ReplicaContext context;
    private final PeerAnswers answers;

    /** The epoch of the last fence that this class has started, or 0. */
    private long replacementEpoch;

    VoterReplacement(ReplicaContext context, PeerAnswers answers) {
        this.context = context;
        this.answers = answers;
    }

    /** Returns whether completed moves have deleted so many voters of this log that the others cannot elect an owner. */
    boolean isNeeded() {
        Configuration configuration = context.getConfiguration();
        return answers.isSuperseded()
                && !configuration.isMajority(context.getMembership().holderIds().stream()
                        .mapToInt(configuration::getMask)
                        .sum());
    }

    /** Returns whether every holder answers and has no better log, and too few are verified to elect an owner. */
    boolean isPossible() {
        Configuration replacement = createConfiguration();
        int verifiedMask = replacement.getVoterIds().stream()
                .filter(answers::isVerified)
                .mapToInt(replacement::getMask)
                .sum();
        LogPosition durable = context.log.getDurablePosition();
        return !answers.hasPeerWithNewerMap()
                && !context.checkpoints.isFetching()
                && listUnansweringHolders().isEmpty()
                && !replacement.isMajority(verifiedMask)
                && answers.listPeerIds().stream()
                        .noneMatch(peerId -> answers.getLatestPosition(peerId).isAfter(durable));
    }

    List<Integer> listUnansweringHolders() {
        return context.getMembership().holderIds().stream()
                .filter(nodeId -> nodeId != context.nodeId && !answers.isAnswering(nodeId))
                .toList();
    }

    /** Takes the next step, if it is this replica's turn. The new timeline follows that of {@code highestEpoch}. */
    void poll(long highestEpoch) {
        Configuration replacement = createConfiguration();
        List<Integer> voterIds = replacement.getVoterIds();
        int voterIndex = voterIds.indexOf(context.nodeId);
        if (voterIndex < 0
                || !voterIds.subList(0, voterIndex).stream().allMatch(answers::isVerified)
                || !isPossible()) {
            return;
        }
        if (!isFenceCurrent()) {
            long nextTimeline = highestEpoch / Timelines.EPOCHS_PER_TIMELINE + 1;
            replacementEpoch = nextTimeline * Timelines.EPOCHS_PER_TIMELINE + (voterIndex + 1) * EPOCH_SPACING;
            answers.startFence(replacementEpoch);
        } else if (answers.areAllInEpoch(replacementEpoch)) {
            context.log.append(new LogEntry(
                    context.log.getLastIndex() + 1, replacementEpoch, ConfigurationEntries.encodePayload(replacement)));
        }
    }

    private boolean isFenceCurrent() {
        return replacementEpoch != 0
                && replacementEpoch == answers.getFenceEpoch()
                && replacementEpoch == context.getEpoch();
    }

    private Configuration createConfiguration() {
        Membership membership = context.getMembership();
        return new Configuration(membership.completedVersion(), membership.voters(), List.of());
    }
}
