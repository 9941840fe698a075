package com.nivaro.velocity.raft.verification;

import static com.nivaro.velocity.protocol.NodeAddress.NO_NODE;

import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.message.Message.CertificateRequest;
import com.nivaro.velocity.raft.message.Message.CertificateResponse;
import com.nivaro.velocity.raft.quorum.Configuration;
import java.util.List;

/**
 * The last state of a replica that stops while another voter is down. It neither votes nor acknowledges any more, and
 * stores a certificate of the remaining peer, with which it can be verified after a reboot. See {@code
 * journal/design/clean-reboot.md}.
 */
public final class Suspension {
    private final ReplicaContext context;
    private final int peerId;
    private long retransmitNanos;
    private boolean hasCertificate;

    /** The marker changes before the request leaves, so that the next start must present itself to that peer. */
    public Suspension(ReplicaContext context, int peerId) {
        this.context = context;
        this.peerId = peerId;
        context.isVerified = false;
        context.storage.setSuspended(peerId);
    }

    /** Returns the only reachable voter if it is known to be verified and another is not reachable, or {@code NO_NODE}. */
    public static int findPeer(ReplicaContext context) {
        Configuration configuration = context.getConfiguration();
        List<Integer> otherIds = configuration.getVoterIds().stream()
                .filter(nodeId -> nodeId != context.nodeId)
                .toList();
        List<Integer> reachableIds =
                otherIds.stream().filter(context::isResponsive).toList();
        if (!context.isVerified
                || context.getOwnMask() == 0
                || configuration.isJoint()
                || otherIds.size() < 2
                || reachableIds.size() != 1) {
            return NO_NODE;
        }
        int peerId = reachableIds.getFirst();
        boolean isPeerVerified = context.getOwnerNodeId() == peerId
                || context.getOwnerNodeId() == context.nodeId
                || context.getHardState().votedFor() == peerId;
        return isPeerVerified ? peerId : NO_NODE;
    }

    /** Returns whether the certificate is durable, or the peer has gone and will send none. */
    public boolean isSettled() {
        return hasCertificate ? context.isHardStateDurable() : !context.isResponsive(peerId);
    }

    public void receiveResponse(int fromNodeId, CertificateResponse response) {
        if (fromNodeId == peerId && response.incarnation() == context.incarnation) {
            hasCertificate = true;
            context.saveHardState(context.getHardState().withCertificate(response.certificate()));
        }
    }

    public void poll() {
        if (!hasCertificate && context.activeNanos >= retransmitNanos) {
            retransmitNanos = context.activeNanos + context.options.heartbeatNanos();
            context.send(peerId, new CertificateRequest(context.getEpoch(), context.incarnation));
        }
    }
}
