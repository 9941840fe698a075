package com.nivaro.velocity.server.creation;

import static com.nivaro.velocity.protocol.NodeAddress.NO_NODE;

import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.server.creation.BootstrapStep.Kind;
import com.nivaro.velocity.server.creation.BootstrapStep.RestoreAnswer;
import com.nivaro.velocity.storage.wal.MarkerFile;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/**
 * A restored node's vote on the cluster's id: the acceptor of single-decree Paxos. The node is locked to an id once a
 * quorum has accepted it. See {@code journal/bugs/backup/stopped-holder-of-a-restore-lock.md}. Not thread-safe.
 */
final class RestoreLock {
    private final @Nullable MarkerFile marker;
    private int restoreToken = new SecureRandom().nextInt() | 1;
    private long promisedBallot;
    private @Nullable IdProposal accepted;
    private boolean isLocked;

    /** Creates a lock that ends with the process. */
    RestoreLock() {
        marker = null;
    }

    /** Continues the lock that an earlier process has stored in {@code marker}. */
    RestoreLock(MarkerFile marker) {
        this.marker = marker;
        ByteReader stored = new ByteReader(marker.readLock());
        if (stored.hasRemaining()) {
            restoreToken = stored.readInt();
            promisedBallot = stored.readLong();
            isLocked = stored.readBoolean();
            accepted = IdProposal.readOptional(stored);
        }
    }

    /** Returns the proposer of the accepted id, or {@code NO_NODE}. */
    int getHolderId() {
        return accepted == null ? NO_NODE : accepted.getProposerId();
    }

    boolean excludesNode(int nodeId) {
        return getHolderId() != NO_NODE && getHolderId() != nodeId;
    }

    /** Returns a reply with {@code answer}, or a refusal if another ballot has superseded that of {@code step}. */
    RestoreReply runStep(BootstrapStep step, RestoreAnswer answer) {
        long ballot = step.incarnation();
        IdProposal proposal = step.proposal();
        if (step.kind() == Kind.PROMISE && ballot > promisedBallot) {
            promisedBallot = ballot;
        } else if (step.kind() == Kind.ACCEPT && proposal != null && ballot == promisedBallot) {
            isLocked &= accepted != null && accepted.clusterId().equals(proposal.clusterId());
            accepted = proposal;
        } else if (step.kind() == Kind.LOCK && accepted != null && ballot == accepted.ballot()) {
            isLocked = true;
        } else if (step.kind() != Kind.QUERY) {
            return RestoreReply.REFUSED;
        }
        storeLock();
        return new RestoreReply(answer, restoreToken, promisedBallot, accepted);
    }

    /** Returns whether the id of {@code state} was agreed while this node waited, so that it has never served under it. */
    boolean isOriginOf(MetadataState state) {
        return isLocked
                && accepted != null
                && accepted.clusterId().equals(state.layout().getClusterId());
    }

    private void storeLock() {
        if (marker != null) {
            ByteWriter writer = new ByteWriter()
                    .writeInt(restoreToken)
                    .writeLong(promisedBallot)
                    .writeBoolean(isLocked);
            IdProposal.writeOptional(writer, accepted);
            marker.storeLock(writer.toByteArray());
        }
    }
}
