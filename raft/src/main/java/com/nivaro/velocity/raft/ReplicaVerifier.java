package com.nivaro.velocity.raft;

import static com.nivaro.velocity.protocol.NodeAddress.NO_NODE;

import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.message.Message.CopyResponse;
import com.nivaro.velocity.raft.message.Message.VerifyRequest;
import com.nivaro.velocity.raft.message.Message.VerifyResponse;
import com.nivaro.velocity.raft.role.OwnerRole;
import com.nivaro.velocity.raft.role.Roles;
import com.nivaro.velocity.raft.verification.DiskConfirmation;
import com.nivaro.velocity.raft.verification.GenerationExchange;
import com.nivaro.velocity.raft.verification.LogCopy;
import com.nivaro.velocity.raft.verification.RebootCertificates;
import com.nivaro.velocity.raft.verification.Verification;

/** Joins the protocols that verify the disks of a replica and of its peers, and lets their results change its role. */
final class ReplicaVerifier {
    final GenerationExchange generations;
    final DiskConfirmation confirmation;
    final Verification verification;
    final LogCopy logCopy;
    final RebootCertificates certificates;

    private final ReplicaContext context;
    private final Roles roles;

    ReplicaVerifier(ReplicaContext context, Roles roles) {
        this.context = context;
        this.roles = roles;
        generations = new GenerationExchange(context);
        confirmation = new DiskConfirmation(context, generations);
        verification = new Verification(context, generations, confirmation);
        logCopy = new LogCopy(context);
        certificates = new RebootCertificates(context);
    }

    void poll() {
        if (!context.isVerified) {
            pollVerification();
        }
        generations.poll();
        confirmation.poll();
    }

    void answerNonce(int peerId, VerifyRequest request) {
        roles.election.excludeVoter(peerId);
        context.recordNonce(peerId);
        boolean isLearner =
                roles.getCurrent() instanceof OwnerRole owner && owner.receiveNonce(peerId, request.nonce());
        int flags = (isLearner ? VerifyResponse.LEARNER : 0)
                | (certificates.confirmCertificate(peerId, request) ? VerifyResponse.CERTIFIED : 0);
        context.sendWhenDurable(peerId, verification.createResponse(peerId, request.nonce(), flags));
    }

    void receiveCopyResponse(int peerId, CopyResponse response) {
        if (isCopyingLog() && logCopy.receiveResponse(peerId, response)) {
            roles.forgetMatch();
        }
    }

    void restartIfOld(boolean isDiskOld) {
        if (isDiskOld) {
            verification.restartProof();
            roles.becomeFollower();
        }
    }

    private boolean isCopyingLog() {
        return !context.isVerified && context.getOwnerNodeId() == NO_NODE;
    }

    private void pollVerification() {
        long epochBefore = context.getEpoch();
        if (verification.poll()) {
            context.isVerified = true;
            context.isMarkerUnconfirmed = false;
            context.storage.setVerified(true);
            roles.election.startTimer();
        } else if (context.getEpoch() != epochBefore) {
            roles.becomeFollower();
        } else if (isCopyingLog()) {
            logCopy.requestEntries(verification.findCopySource());
        }
    }
}
