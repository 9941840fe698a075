package com.nivaro.velocity.raft;

import static com.nivaro.velocity.protocol.NodeAddress.NO_NODE;

import com.nivaro.velocity.raft.Message.CertificateRequest;
import com.nivaro.velocity.raft.Message.CertificateResponse;
import java.util.List;

/**
 * The last state of a replica that stops while another voter is down. It neither votes nor acknowledges any more, and
 * stores a certificate of the remaining peer, with which it can be verified after a reboot. See {@code
 * journal/clean-reboot.md}.
 */
final class Suspension {
    private final ReplicaContext context;
    private final int peerId;
    private long retransmitNanos;
    private boolean hasCertificate;

    /** The marker changes before the request leaves, so that the next start must present itself to that peer. */
    Suspension(ReplicaContext context, int peerId) {
        this.context = context;
        this.peerId = peerId;
        context.isVerified = false;
        context.storage.setSuspended(peerId);
    }

    /** Returns the only reachable voter if it is known to be verified and another is not reachable, or {@code NO_NODE}. */
    static int findPeer(ReplicaContext context) {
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
    boolean isSettled() {
        return hasCertificate ? context.isHardStateDurable() : !context.isResponsive(peerId);
    }

    void receiveResponse(int fromNodeId, CertificateResponse response) {
        if (fromNodeId == peerId && response.incarnation() == context.incarnation) {
            hasCertificate = true;
            context.saveHardState(context.getHardState().withCertificate(response.certificate()));
        }
    }

    void poll() {
        if (!hasCertificate && context.activeNanos >= retransmitNanos) {
            retransmitNanos = context.activeNanos + context.options.heartbeatNanos();
            context.send(peerId, new CertificateRequest(context.getEpoch(), context.incarnation));
        }
    }
}
