package com.nivaro.velocity.raft.verification;

import static com.nivaro.velocity.protocol.NodeAddress.NO_NODE;

import com.nivaro.velocity.protocol.LossCommand;
import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.message.Message.VerifyResponse;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells the operator what a {@link Verification} waits for. A text names {@code accept-data-loss} only once no better log
 * is left to copy, and a late answer of a peer without such a log does not change it.
 */
record VerificationProblems(
        ReplicaContext context,
        GenerationExchange generations,
        PeerAnswers answers,
        LossAcceptance acceptance,
        VoterReplacement replacement) {

    /** {@code copySourceId} is that of {@link Verification#findCopySource}. */
    String describeProblem(int copySourceId) {
        if (copySourceId == NO_NODE && answers.listPeerIds().stream().anyMatch(acceptance::isNeededToCopy)) {
            return describeDetachedLog();
        }
        if (replacement.isNeeded() && replacement.isPossible()) {
            return ("the best remaining log precedes completed moves, so acknowledged writes may be lost; "
                            + "run %s, and the same for each other node of %s, to continue from it")
                    .formatted(formatCommand(List.of()), context.getMembership().holderIds());
        }
        if (replacement.isNeeded()
                && acceptance.isActive()
                && !replacement.listUnansweringHolders().isEmpty()) {
            return "this log precedes completed moves; waiting for nodes %s, which must run, even with an empty directory"
                    .formatted(replacement.listUnansweringHolders());
        }
        if (context.getOwnMask() == 0) {
            return context.getOwnerNodeId() == NO_NODE
                    ? "new replica: waiting for an owner"
                    : "new replica: catching up with the log of node %s".formatted(context.getOwnerNodeId());
        }
        return copySourceId == NO_NODE
                ? describeVoterWait()
                : "catching up with the log of node %s".formatted(copySourceId);
    }

    private String describeVoterWait() {
        boolean mayLackEntries = answers.mayLackEntries(context.log.getLastPosition());
        List<Integer> awaitedIds = listPeerIds(peerId -> isAwaited(peerId, mayLackEntries));
        List<Integer> lateIds = awaitedIds.stream().filter(answers::isLate).toList();
        if (!lateIds.isEmpty()) {
            return ("waiting for nodes %s, which are running but have not answered; unless they are starting, check their disks"
                            + " and links, and that their `nodes` lists have the current address of node %s")
                    .formatted(lateIds, context.nodeId);
        }
        if (!awaitedIds.isEmpty()) {
            return ("waiting for nodes %s to verify that this disk is current; if they are permanently lost, run %s, "
                            + "which may lose acknowledged writes")
                    .formatted(awaitedIds, formatCommand(awaitedIds));
        }
        // A voter whose log precedes a completed change would wait forever to compare with a deleted replica.
        boolean isComparing = !answers.isSuperseded()
                && !context.log.configurations.lacksCompletedChange()
                && answers.hasVoterWithFlag(VerifyResponse.UNCOMPARED);
        if (mayLackEntries && !acceptance.isActive() && !isComparing) {
            return ("a majority of replicas have empty or damaged disks, or unverifiable ones, so acknowledged writes may be lost; "
                            + "run %s to continue from the best remaining log")
                    .formatted(formatCommand(List.of()));
        }
        List<Integer> unconfirmedIds = answers.listUnconfirmedPeerIds();
        return unconfirmedIds.isEmpty() || acceptance.isActive() || isComparing
                ? "verifying that this disk is current"
                : describeUnconfirmedDisks(unconfirmedIds.getFirst());
    }

    private String describeUnconfirmedDisks(int peerId) {
        return ("nodes %1$s and %2$s have both rebooted after the third replica had been silent, or on other machines, and cannot"
                        + " prove that their disks are not snapshots; if the disk of node %3$s was not restored from one, run"
                        + " `velocity node confirm-disks %3$s`; if both disks were, run %4$s")
                .formatted(
                        context.nodeId,
                        peerId,
                        generations.isSuspect() ? peerId : context.nodeId,
                        formatCommand(List.of()));
    }

    private boolean isAwaited(int peerId, boolean mayLackEntries) {
        if (answers.isAnswering(peerId)) {
            return false;
        }
        boolean isVoter = context.getConfiguration().getMask(peerId) != 0;
        boolean hasBetterLog = answers.getLatestPosition(peerId).isAfter(context.log.getLastPosition());
        if (acceptance.isActive()) {
            return hasBetterLog
                    || (acceptance.mustAnswer(peerId)
                            && !(isVoter ? answers.hasAnsweredFence(peerId) : answers.hasAnswered(peerId)));
        }
        if (!mayLackEntries && answers.listUnconfirmedPeerIds().isEmpty()) {
            return isVoter && !answers.hasAnsweredFence(peerId);
        }
        return hasBetterLog
                || ((isVoter || acceptance.mayHoldLog(peerId))
                        && (!answers.hasAnswered(peerId) || answers.isSilent(peerId)));
    }

    private String describeDetachedLog() {
        List<Integer> silentIds = listPeerIds(peerId -> !answers.isAnswering(peerId));
        String advice = silentIds.isEmpty()
                ? ", and no peer has all of the log that follows it; repair its manifest"
                : "; waiting for nodes %s, which may have the log that follows it; if they are permanently lost, repair the manifest"
                        .formatted(silentIds);
        return "the checkpoint was set aside as unreadable%s and restart this node, or run %s, which may lose acknowledged writes"
                .formatted(advice, formatCommand(silentIds));
    }

    private List<Integer> listPeerIds(Predicate<Integer> filter) {
        return Stream.concat(acceptance.listPeerIds().stream(), answers.listPeerIds().stream())
                .distinct()
                .sorted()
                .filter(filter)
                .toList();
    }

    /** Returns the command that ends the wait for {@code awaitedIds}. It names no node that is known to be running. */
    private String formatCommand(List<Integer> awaitedIds) {
        Set<Integer> givenUpIds = awaitedIds.stream()
                .filter(peerId -> acceptance.mayHoldLog(peerId) && answers.isSilent(peerId))
                .collect(Collectors.toSet());
        return "`%s`".formatted(new LossCommand(context.nodeId, givenUpIds).formatCommandLine());
    }
}
