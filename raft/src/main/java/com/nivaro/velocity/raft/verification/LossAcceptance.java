package com.nivaro.velocity.raft.verification;

import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.quorum.Configuration;
import com.nivaro.velocity.raft.quorum.Membership;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The operator's permission to continue from the best remaining log. Every peer that may hold a log must answer, unless
 * the operator has named it and it has been silent ever since. See {@code
 * journal/bugs/data-loss/unnamed-survivor-given-up.md}.
 */
final class LossAcceptance {
    private final ReplicaContext context;
    private final PeerAnswers answers;
    private final Set<Integer> givenUpIds = new HashSet<>();
    private boolean isActive;

    LossAcceptance(ReplicaContext context, PeerAnswers answers) {
        this.context = context;
        this.answers = answers;
    }

    boolean isActive() {
        return isActive;
    }

    /** Gives up those of {@code nodeIds} that are silent now, in addition to the nodes of earlier calls. */
    void acceptLoss(Set<Integer> nodeIds) {
        isActive = true;
        nodeIds.stream().filter(answers::isSilent).forEach(givenUpIds::add);
        // A peer that has stopped since its answer may be starting from another disk.
        answers.removeAnswers(peerId -> !answers.isAnswering(peerId));
    }

    void revoke() {
        isActive = false;
        givenUpIds.clear();
    }

    void poll() {
        if (isActive) {
            givenUpIds.removeIf(nodeId -> !answers.isSilent(nodeId));
            LogPosition durable = context.log.getDurablePosition();
            answers.removeAnswers(peerId -> answers.isSilent(peerId)
                    && !mustAnswer(peerId)
                    && !answers.getLatestPosition(peerId).isAfter(durable));
        }
    }

    /** Returns whether the loss is accepted, and only nodes that were given up or have deleted their replica lack an answer. */
    boolean hasEnoughAnswers() {
        List<Integer> missingIds =
                listPeerIds().stream().filter(id -> !answers.hasAnswered(id)).toList();
        return isActive
                && missingIds.stream().noneMatch(this::mustAnswer)
                && (missingIds.isEmpty() || answers.hasTimeoutElapsed());
    }

    /** Returns the other holders by the cluster map, and the other voters by the log, in ascending order. */
    List<Integer> listPeerIds() {
        return Stream.concat(
                        context.getMembership().holderIds().stream(), context.getConfiguration().getVoterIds().stream())
                .filter(nodeId -> nodeId != context.nodeId)
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns whether a copy from {@code peerId} would replace later entries that a repaired manifest makes usable again. */
    boolean isNeededToCopy(int peerId) {
        return !isActive
                && context.log.getLastIndex() == 0
                && context.detachedLogEnd.isAfter(answers.getLatestPosition(peerId));
    }

    boolean mustAnswer(int peerId) {
        return mayHoldLog(peerId) && !givenUpIds.contains(peerId);
    }

    /** A voter that is no holder has deleted its replica, unless the log's configuration is newer than the cluster map. */
    boolean mayHoldLog(int peerId) {
        Membership membership = context.getMembership();
        Configuration configuration = context.getConfiguration();
        return membership.holderIds().contains(peerId)
                || (configuration.getMask(peerId) != 0 && configuration.getVersion() > membership.targetVersion());
    }
}
