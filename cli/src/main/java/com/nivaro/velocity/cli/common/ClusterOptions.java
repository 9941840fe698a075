package com.nivaro.velocity.cli.common;

import com.nivaro.velocity.client.ClientTls;
import com.nivaro.velocity.client.Credential;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.client.VelocityClientBuilder;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which every client command names its cluster and its output format. */
public final class ClusterOptions {
    @Option(names = "--directory", paramLabel = "D", description = "The directory of a local cluster.")
    private @Nullable Path directory;

    @Option(names = "--servers", paramLabel = "HOST:PORT,...", description = "Addresses of nodes of any cluster.")
    private @Nullable String servers;

    @Option(names = "--ca-file", paramLabel = "F", description = "Use TLS, and trust the PEM certificates in F.")
    private @Nullable Path caFile;

    @Option(
            names = "--credential-file",
            paramLabel = "F",
            description = "Default: $" + Credential.ENVIRONMENT_VARIABLE + ", or a local cluster's admin credential.")
    private @Nullable Path credentialFile;

    @Option(names = "--allow-plaintext", description = "Send the credential to other hosts without TLS.")
    private boolean allowsPlaintext;

    @Option(names = "--ignore-clock", description = "Do not compare this machine's clock with cluster time.")
    private boolean ignoresClock;

    @Option(names = "--json", description = "Print the result as JSON.")
    private boolean json;

    public String getServers() {
        if (directory != null && servers == null) {
            return new LocalCluster(directory).getServers();
        }
        if (servers != null && directory == null) {
            return servers;
        }
        throw new IllegalArgumentException("give exactly one of --directory and --servers");
    }

    /** Returns null for plaintext. A local cluster's directory says whether it uses TLS. */
    public @Nullable ClientTls createClientTls() {
        if (caFile != null) {
            return ClientTls.fromCaFile(caFile);
        }
        return directory == null ? null : new LocalCluster(directory).createClientTls();
    }

    /** Returns null if no option, environment variable or local cluster provides a credential. */
    public @Nullable Credential createCredential() {
        Credential credential =
                credentialFile == null ? Credential.fromEnvironment() : Credential.fromFile(credentialFile);
        if (credential != null && allowsPlaintext) {
            return credential.allowPlaintext();
        }
        return credential != null || directory == null ? credential : new LocalCluster(directory).createCredential();
    }

    /** Returns the zones that this machine can send from: none with {@code --servers}. */
    public List<String> getZones() {
        return directory == null ? List.of() : new LocalCluster(directory).getZones();
    }

    public ThreadFactory getThreadFactory(String zone) {
        return directory == null
                ? Thread.ofPlatform().name("client-", 0).daemon().factory()
                : new LocalCluster(directory).getThreadFactory(zone);
    }

    public VelocityClient connectClient(Duration timeout) {
        return createClientBuilder(timeout).connect();
    }

    public VelocityClientBuilder createClientBuilder(Duration timeout) {
        return VelocityClient.builder()
                .servers(getServers())
                .tls(createClientTls())
                .credential(createCredential())
                .checkClock(!ignoresClock)
                .timeout(timeout);
    }

    /** Returns null with {@code --servers}. */
    @Nullable
    LocalCluster findLocalCluster() {
        return directory == null ? null : new LocalCluster(directory);
    }

    public boolean isJson() {
        return json;
    }
}
