package com.nivaro.velocity.server.metrics;

import com.nivaro.velocity.client.admin.SecurityProblems;
import com.nivaro.velocity.server.network.NetworkContext;
import java.util.HashMap;
import java.util.Map;

/** The expiry of a node's certificate, its credentials and the peers that it refuses, for its status and for Prometheus. */
record SecurityMetrics(NetworkContext context) {
    void addCounters(Map<String, Long> counters) {
        context.peerMonitor().addCounters(counters);
        context.security().addCounters(counters);
        if (context.tls() != null) {
            counters.put(
                    SecurityProblems.CERTIFICATE_REMAINING_SECONDS,
                    context.tls().getRemainingValidity().toSeconds());
            if (context.tls().hasRejectedFiles()) {
                counters.put(SecurityProblems.TLS_FILES_REJECTED, 1L);
            }
        }
    }

    void addMetrics(SnapshotBuilder builder) {
        Map<String, Long> counters = new HashMap<>();
        addCounters(counters);
        Long remainingSeconds = counters.get(SecurityProblems.CERTIFICATE_REMAINING_SECONDS);
        builder.addGauge(
                "velocity_certificate_remaining_seconds",
                "Time until the node's certificate, or one that it depends on, expires.",
                remainingSeconds == null ? Double.POSITIVE_INFINITY : remainingSeconds.doubleValue());
        builder.addGauge(
                "velocity_credentials_digest",
                "Equal on nodes that accept the same credentials with the same roles; 0 without credentials_file.",
                counters.getOrDefault(SecurityProblems.CREDENTIALS_DIGEST, 0L));
        builder.addGauge(
                "velocity_security_files_rejected",
                "1 while the node keeps its previous credentials or certificates, because their files are invalid.",
                SecurityProblems.hasRejectedCredentials(counters)
                                || counters.containsKey(SecurityProblems.TLS_FILES_REJECTED)
                        ? 1
                        : 0);
        builder.addGauge(
                "velocity_peer_refused",
                "1 while TLS with another node fails, or a second process claims its id.",
                counters.containsKey(SecurityProblems.DUPLICATE_NODE_ID)
                                || counters.containsKey(SecurityProblems.UNTRUSTED_NODE_ID)
                        ? 1
                        : 0);
    }
}
