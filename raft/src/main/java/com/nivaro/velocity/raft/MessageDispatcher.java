package com.nivaro.velocity.raft;

import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.message.Message;
import com.nivaro.velocity.raft.message.Message.Acknowledgement;
import com.nivaro.velocity.raft.message.Message.Append;
import com.nivaro.velocity.raft.message.Message.CertificateRequest;
import com.nivaro.velocity.raft.message.Message.CertificateResponse;
import com.nivaro.velocity.raft.message.Message.CopyRequest;
import com.nivaro.velocity.raft.message.Message.CopyResponse;
import com.nivaro.velocity.raft.message.Message.EpochNotice;
import com.nivaro.velocity.raft.message.Message.GenerationRequest;
import com.nivaro.velocity.raft.message.Message.GenerationResponse;
import com.nivaro.velocity.raft.message.Message.RepairGrant;
import com.nivaro.velocity.raft.message.Message.RepairRequest;
import com.nivaro.velocity.raft.message.Message.VerifyRequest;
import com.nivaro.velocity.raft.message.Message.VerifyResponse;
import com.nivaro.velocity.raft.message.Message.Vote;
import com.nivaro.velocity.raft.message.Message.VoteRequest;
import com.nivaro.velocity.raft.role.OwnerRole;
import com.nivaro.velocity.raft.role.Roles;
import com.nivaro.velocity.raft.verification.CheckpointRepair;

/** Adopts the epoch of a peer's message, and passes the message to the part of the replica that handles it. */
final class MessageDispatcher {
    private final ReplicaContext context;
    private final Roles roles;
    private final ReplicaVerifier verifier;
    private final CheckpointRepair repair;

    MessageDispatcher(ReplicaContext context, Roles roles, ReplicaVerifier verifier, CheckpointRepair repair) {
        this.context = context;
        this.roles = roles;
        this.verifier = verifier;
        this.repair = repair;
    }

    void receiveMessage(int fromNodeId, Message message) {
        if ((message instanceof VoteRequest || message instanceof Vote)
                && !verifier.generations.hasCompared(fromNodeId)) {
            verifier.generations.requestComparison(fromNodeId);
            return;
        }
        if (message.epoch() > context.getEpoch()) {
            boolean isFenced = roles.isOwner() && message instanceof VerifyRequest;
            roles.appendStepDownEntry();
            roles.adoptEpoch(message.epoch());
            if (isFenced) {
                roles.election.expireTimeout();
            }
        }
        boolean isCurrent = message.epoch() == context.getEpoch();
        switch (message) {
            case Append append when isCurrent -> roles.receiveAppend(fromNodeId, append);
            case Acknowledgement acknowledgement -> {
                if (isCurrent && roles.getCurrent() instanceof OwnerRole owner) {
                    owner.receiveAcknowledgement(fromNodeId, acknowledgement);
                }
            }
            case VoteRequest request when isCurrent -> roles.election.receiveVoteRequest(fromNodeId, request);
            case Vote vote when isCurrent -> roles.election.receiveVote(fromNodeId, vote);
            case Append _, VoteRequest _ -> context.send(fromNodeId, new EpochNotice(context.getEpoch()));
            case RepairRequest request -> {
                if (roles.getCurrent() instanceof OwnerRole owner && owner.canSpareFollower(fromNodeId)) {
                    repair.grantRepair(fromNodeId, request);
                }
            }
            case RepairGrant grant when isCurrent -> repair.receiveGrant(fromNodeId, grant);
            case Vote _, EpochNotice _, CertificateResponse _, RepairGrant _ -> {}
            case CertificateRequest request ->
                verifier.certificates.issueCertificate(fromNodeId, request.incarnation());
            case VerifyRequest request -> verifier.answerNonce(fromNodeId, request);
            case VerifyResponse response -> verifier.verification.receiveResponse(fromNodeId, response);
            case GenerationRequest request ->
                verifier.restartIfOld(verifier.generations.receiveRequest(fromNodeId, request));
            case GenerationResponse response ->
                verifier.restartIfOld(verifier.generations.receiveResponse(fromNodeId, response));
            case CopyRequest request -> verifier.logCopy.receiveRequest(fromNodeId, request);
            case CopyResponse response -> verifier.receiveCopyResponse(fromNodeId, response);
        }
    }
}
