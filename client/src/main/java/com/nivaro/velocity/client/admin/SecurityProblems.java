package com.nivaro.velocity.client.admin;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** The counters with which a node reports on certificates, credentials and refused peers, and the status problems that follow. */
public final class SecurityProblems {
    /** Until the first expiry in the node's certificate chain, with its CA. Absent without TLS. */
    public static final String CERTIFICATE_REMAINING_SECONDS = "certificate_remaining_seconds";

    /** Present while the node refuses a second process that has this node id. */
    public static final String DUPLICATE_NODE_ID = "duplicate_node_id";

    /** Present while TLS fails between the node and this one. */
    public static final String UNTRUSTED_NODE_ID = "untrusted_node_id";

    /** Equal on nodes that accept the same credentials with the same roles.  */
    public static final String CREDENTIALS_DIGEST = "credentials_digest";

    /** The {@link #CREDENTIALS_DIGEST} of a node without a credentials file. */
    public static final long UNAUTHENTICATED_DIGEST = 0;

    /** Present while the node keeps its previous credentials, because their file cannot be read. */
    public static final String CREDENTIALS_UNREADABLE = "credentials_unreadable";

    /** Present while the node keeps its previous credentials, because their file has an invalid line. */
    public static final String CREDENTIALS_MALFORMED = "credentials_malformed";

    /** Present while the node keeps its previous certificate, key and CAs, because their files are invalid. */
    public static final String TLS_FILES_REJECTED = "tls_files_rejected";

    private static final long EXPIRY_WARNING_DAYS = 30;

    private SecurityProblems() {}

    public static List<String> listProblems(int nodeId, Map<String, Long> counters) {
        List<String> problems = new ArrayList<>();
        Long remainingSeconds = counters.get(CERTIFICATE_REMAINING_SECONDS);
        if (remainingSeconds != null && remainingSeconds < TimeUnit.DAYS.toSeconds(EXPIRY_WARNING_DAYS)) {
            problems.add("node %s: its certificate or that of its CA %s; replace the files, which needs no restart"
                    .formatted(
                            nodeId,
                            remainingSeconds <= 0
                                    ? "has expired"
                                    : "expires within %s days"
                                            .formatted(TimeUnit.SECONDS.toDays(remainingSeconds) + 1)));
        }
        if (counters.containsKey(DUPLICATE_NODE_ID)) {
            problems.add(("node %s refuses a second process with node_id=%s; stop that process, whose address is in"
                            + " the log of node %1$s")
                    .formatted(nodeId, counters.get(DUPLICATE_NODE_ID)));
        }
        if (counters.containsKey(UNTRUSTED_NODE_ID)) {
            problems.add(("node %s cannot connect to node %s, because TLS fails; its log has the cause. A node's"
                            + " certificate must be valid, and have the node's host as a subject alternative name")
                    .formatted(nodeId, counters.get(UNTRUSTED_NODE_ID)));
        }
        if (counters.containsKey(TLS_FILES_REJECTED)) {
            problems.add(
                    ("node %s: its tls files are invalid or unreadable, so it still uses the previous certificate and"
                                    + " trusts the previous CAs; its log has the cause")
                            .formatted(nodeId));
        }
        if (hasRejectedCredentials(counters)) {
            problems.add(("node %s: its credentials_file is %s, so it still accepts the previous credentials, also"
                            + " revoked ones; its log has the cause")
                    .formatted(
                            nodeId,
                            counters.containsKey(CREDENTIALS_MALFORMED) ? "malformed" : "missing or unreadable"));
        }
        return problems;
    }

    public static boolean hasRejectedCredentials(Map<String, Long> counters) {
        return counters.containsKey(CREDENTIALS_MALFORMED) || counters.containsKey(CREDENTIALS_UNREADABLE);
    }

    /** Returns a problem if a credential works on some nodes and not on others. */
    public static List<String> compareCredentials(Map<Integer, Map<String, Long>> countersByNodeId) {
        Map<Long, List<Integer>> nodeIdsByDigest = new LinkedHashMap<>();
        countersByNodeId.forEach((nodeId, counters) -> {
            Long digest = counters.get(CREDENTIALS_DIGEST);
            if (digest != null) {
                nodeIdsByDigest
                        .computeIfAbsent(digest, key -> new ArrayList<>())
                        .add(nodeId);
            }
        });
        List<String> problems = new ArrayList<>();
        List<Integer> unauthenticatedNodeIds = nodeIdsByDigest.remove(UNAUTHENTICATED_DIGEST);
        if (unauthenticatedNodeIds != null && !nodeIdsByDigest.isEmpty()) {
            problems.add(
                    ("nodes %s have no credentials_file, unlike the others, and accept every caller, also with a revoked"
                                    + " credential; set it there and restart them")
                            .formatted(unauthenticatedNodeIds));
        }
        if (nodeIdsByDigest.size() > 1) {
            problems.add("the credentials differ between %s; copy the current credentials_file to every node"
                    .formatted(nodeIdsByDigest.values().stream()
                            .map(nodeIds -> "nodes " + nodeIds)
                            .collect(Collectors.joining(" and "))));
        }
        return problems;
    }
}
