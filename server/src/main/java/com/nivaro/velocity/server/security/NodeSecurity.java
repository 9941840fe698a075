package com.nivaro.velocity.server.security;

import com.nivaro.velocity.client.Credential;
import com.nivaro.velocity.client.admin.SecurityProblems;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.access.Access;
import com.nivaro.velocity.protocol.frame.BackupTicket;
import com.nivaro.velocity.protocol.hashing.StreamHashing;
import com.nivaro.velocity.server.config.ClusterSecret;
import com.nivaro.velocity.server.config.SecurityConfig;
import com.nivaro.velocity.server.threads.NodeThreads;
import com.nivaro.velocity.server.threads.PeriodicTask;
import java.io.IOException;
import java.net.SocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** Authenticates and authorizes the callers of both protocols, and audits the result. Thread-safe; never blocks. */
public final class NodeSecurity implements AutoCloseable {
    private static final Duration TASK_INTERVAL = Duration.ofMillis(250);

    private final AuditLog audit;
    private final @Nullable ClusterSecret clusterSecret;
    private final @Nullable CredentialStore credentials;
    private final @Nullable Credential nodeCredential;
    private final @Nullable String nodeCredentialHash;
    private final BrowserGuard browserGuard;
    private final ScheduledExecutorService scheduler;

    /** The nodes, possibly including this one, whose maps say that this node has been removed. */
    private final Set<Integer> removalReporterIds = ConcurrentHashMap.newKeySet();

    private volatile boolean isMembershipUnconfirmed;

    private final BackupCallers backupCallers = new BackupCallers();

    /** Throws {@link IOException} if the audit log is unwritable, and {@code ConfigException} for invalid credentials. */
    public NodeSecurity(SecurityConfig config, int nodeId) throws IOException {
        audit = new AuditLog(config.auditFile(), nodeId, AuditLog.DEFAULT_MAX_FILE_BYTES);
        clusterSecret = config.secret();
        browserGuard = new BrowserGuard(config.httpHosts());
        if (config.credentialsFile() == null) {
            credentials = null;
            nodeCredential = null;
            nodeCredentialHash = null;
        } else {
            credentials = new CredentialStore(config.credentialsFile(), audit);
            // A node that has credentials but no TLS is configured with allow_plaintext.
            nodeCredential =
                    Objects.requireNonNull(clusterSecret).deriveNodeCredential().allowPlaintext();
            nodeCredentialHash = Credential.computeHash(nodeCredential.getSecret());
        }
        // Two threads, so that a stalled audit disk does not delay a revocation.
        scheduler = Executors.newScheduledThreadPool(2, NodeThreads.createFactory("security"));
        if (config.auditFile() != null) {
            repeatTask(audit::flushRecords);
        }
        if (credentials != null) {
            repeatTask(credentials::reloadFile);
        }
    }

    /** Returns the credential of clients inside a node, which has every role; null without authentication. */
    public @Nullable Credential getNodeCredential() {
        return nodeCredential;
    }

    /**
     * Returns the caller that has presented {@code secret}, or throws {@link ErrorCode#UNAUTHENTICATED}. See also
     * {@link #requireMembership}.
     *
     * @param secret null if the caller has presented none
     * @param operation for the audit log
     */
    public Caller authenticateCaller(@Nullable String secret, @Nullable SocketAddress address, String operation) {
        requireMembership();
        String hash = secret == null || credentials == null ? "" : Credential.computeHash(secret);
        Principal principal = findPrincipal(hash);
        if (principal == null) {
            String message = secret == null ? "a credential is required" : "the credential is unknown or revoked";
            String revokedName = credentials == null ? null : credentials.findName(hash);
            throw recordAuthenticationFailure(revokedName, address, operation, message);
        }
        if (mayBeRevoked(principal)) {
            throw new VelocityException(
                    ErrorCode.NO_QUORUM,
                    "this node has no replica and reaches no node that has one, so its credentials may be outdated; use another node");
        }
        return new Caller(principal, hash, address);
    }

    /** Binds {@code ticket} to the credential of {@code caller}, unless it is bound already. */
    void recordBackupCaller(BackupTicket ticket, Caller caller) {
        backupCallers.recordCaller(ticket, caller);
    }

    /** Returns the caller bound to {@code ticket}, or throws {@link ErrorCode#UNAUTHENTICATED} unless it is current. */
    public Caller authenticateTicket(BackupTicket ticket, @Nullable SocketAddress address) {
        Caller caller = backupCallers.findCaller(ticket);
        if (caller == null || !isCurrent(caller)) {
            String message = "the credential that started the backup is unknown or revoked, or its roles have changed";
            String name = caller == null ? null : caller.principal().name();
            throw recordAuthenticationFailure(name, address, "binary:BACKUP", message);
        }
        return caller;
    }

    /** Records whether this node is a member according to the map of {@code reporterNodeId}. */
    public void recordMembership(int reporterNodeId, boolean isMember) {
        if (isMember) {
            removalReporterIds.remove(reporterNodeId);
        } else {
            removalReporterIds.add(reporterNodeId);
        }
    }

    /** While {@code isUnconfirmed}, this node may have missed its removal, and accepts no credential of its file. */
    public void setMembershipUnconfirmed(boolean isUnconfirmed) {
        isMembershipUnconfirmed = isUnconfirmed;
    }

    /**
     * Throws {@link ErrorCode#NO_QUORUM} if this node has been removed. The cluster's status no longer compares its
     * credentials, so they may include revoked ones.
     */
    public void requireMembership() {
        if (!removalReporterIds.isEmpty()) {
            throw new VelocityException(
                    ErrorCode.NO_QUORUM, "this node has been removed from the cluster; use another node");
        }
    }

    /** Throws {@link ErrorCode#FORBIDDEN} if an HTTP request needs no credential, and may come from a foreign web page. */
    public void requireOwnOrigin(
            @Nullable String hostHeader, @Nullable String originHeader, @Nullable SocketAddress address) {
        String problem = credentials == null ? browserGuard.findProblem(hostHeader, originHeader) : null;
        if (problem != null) {
            audit.recordRefusal(new AuditRecord(Instant.now(), "forbidden", null, address, "http", problem));
            throw new VelocityException(ErrorCode.FORBIDDEN, problem);
        }
    }

    /** Describes the hashes of each stream, with its key only if {@code caller} has the grant {@code hash_key}. */
    public List<StreamHashing> describeHashings(Caller caller, Schema schema) {
        ClusterSecret secret = clusterSecret;
        return secret == null
                ? List.of()
                : schema.getStreams().stream()
                        .map(stream -> StreamHashings.describeHashing(schema, stream, secret, caller.principal()))
                        .toList();
    }

    /** Adds the counters with which the nodes' credentials are compared with each other and with their files. */
    public void addCounters(Map<String, Long> counters) {
        if (credentials == null) {
            counters.put(SecurityProblems.CREDENTIALS_DIGEST, SecurityProblems.UNAUTHENTICATED_DIGEST);
        } else {
            credentials.addCounters(counters);
        }
    }

    /** Returns false once the credential of {@code caller} or this node has been removed, or the roles have changed. */
    public boolean isCurrent(Caller caller) {
        return removalReporterIds.isEmpty()
                && !mayBeRevoked(caller.principal())
                && caller.principal().equals(findPrincipal(caller.credentialHash()));
    }

    /** Throws {@link ErrorCode#FORBIDDEN} unless {@code caller} has {@code access} to {@code stream}. */
    public void requireAccess(Caller caller, Access access, String stream, String operation) {
        if (!caller.principal().isAllowed(access, stream)) {
            String message = "credential '%s' lacks %s%s"
                    .formatted(
                            caller.principal().name(),
                            access.getDescription(),
                            access.isPerStream() ? " on stream '" + stream + "'" : "");
            audit.recordRefusal(caller.createRecord("forbidden", operation, message));
            throw new VelocityException(ErrorCode.FORBIDDEN, message);
        }
    }

    /** Records that an operation of {@link Access#ADMINISTER_CLUSTER} has been allowed. */
    public void recordAdminAction(Caller caller, String operation, String detail) {
        audit.recordAction(caller.createRecord("admin_action", operation, detail));
    }

    /** Records a connection that failed its TLS handshake or its HELLO for another reason than its credential. */
    public void recordRefusedConnection(@Nullable SocketAddress address, String message) {
        audit.recordRefusal(new AuditRecord(Instant.now(), "connection_refused", null, address, null, message));
    }

    @Override
    public void close() {
        scheduler.close();
        audit.flushRecords();
    }

    private boolean mayBeRevoked(Principal principal) {
        return isMembershipUnconfirmed && credentials != null && !principal.equals(Principal.NODE);
    }

    /** Returns the exception for the caller. */
    private VelocityException recordAuthenticationFailure(
            @Nullable String credentialName, @Nullable SocketAddress address, String operation, String message) {
        audit.recordRefusal(
                new AuditRecord(Instant.now(), "unauthenticated", credentialName, address, operation, message));
        return new VelocityException(ErrorCode.UNAUTHENTICATED, message);
    }

    /** The time of a lookup can reveal a prefix of the hash, which does not help to find the secret. */
    private @Nullable Principal findPrincipal(String hash) {
        if (credentials == null) {
            return Principal.ANONYMOUS;
        }
        return hash.equals(nodeCredentialHash) ? Principal.NODE : credentials.findPrincipal(hash);
    }

    private void repeatTask(Runnable task) {
        PeriodicTask.scheduleTask(scheduler, task, Duration.ZERO, TASK_INTERVAL);
    }
}
