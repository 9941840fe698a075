package com.nivaro.velocity.raft.verification;

import com.nivaro.velocity.raft.context.ReplicaContext;
import com.nivaro.velocity.raft.log.HardState;
import com.nivaro.velocity.raft.message.Message.CertificateResponse;
import com.nivaro.velocity.raft.message.Message.VerifyRequest;
import com.nivaro.velocity.raft.quorum.Configuration;
import java.util.HashMap;
import java.util.Map;

/**
 * The certificates that this replica has issued to peers in {@link Suspension}. One proves, to one start of the peer,
 * that its disk is the one with which it stopped. They exist only in memory, because a restored disk would revive them.
 */
public final class RebootCertificates {
    /** {@code incarnation} is that of the requester until the certificate is bound, and then the nonce that presented it. */
    private record Certificate(long value, long incarnation, boolean isBound, Configuration configuration) {}

    private final ReplicaContext context;
    private final Map<Integer, Certificate> certificatesByPeer = new HashMap<>();

    public RebootCertificates(ReplicaContext context) {
        this.context = context;
    }

    public void issueCertificate(int peerId, long incarnation) {
        Certificate certificate = certificatesByPeer.get(peerId);
        if (certificate == null || certificate.isBound() || certificate.incarnation() != incarnation) {
            long value = context.random.nextLong(HardState.NO_CERTIFICATE + 1, Long.MAX_VALUE);
            certificate = new Certificate(value, incarnation, false, context.getConfiguration());
            certificatesByPeer.put(peerId, certificate);
        }
        context.send(peerId, new CertificateResponse(context.getEpoch(), incarnation, certificate.value()));
    }

    /**
     * Returns whether {@code request} presents the peer's certificate with the first nonce that did. Any other request
     * deletes it, because the peer may be verified by the answer, and then write more than the certificate covers. So
     * does a change of the voters, after which the peer can be verified without this replica.
     */
    public boolean confirmCertificate(int peerId, VerifyRequest request) {
        Certificate certificate = certificatesByPeer.remove(peerId);
        if (certificate == null
                || certificate.value() != request.certificate()
                || (certificate.isBound() && certificate.incarnation() != request.nonce())
                || !isNeededForVerification(certificate.configuration())) {
            return false;
        }
        certificatesByPeer.put(
                peerId, new Certificate(certificate.value(), request.nonce(), true, certificate.configuration()));
        return true;
    }

    /**
     * Returns whether the peer can have been verified only with this replica's answer since {@code issuedIn}. A joint
     * configuration needs this replica's log to begin, but can end, and remove this replica, without its knowledge.
     */
    private boolean isNeededForVerification(Configuration issuedIn) {
        Configuration current = context.getConfiguration();
        return current.getVersion() == issuedIn.getVersion()
                && !issuedIn.isJoint()
                && !current.isJoint()
                && context.getOwnMask() != 0;
    }
}
