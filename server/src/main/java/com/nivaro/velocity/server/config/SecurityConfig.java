package com.nivaro.velocity.server.config;

import com.nivaro.velocity.protocol.SchemaDescriptor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The settings of {@code docs/operate/security.md}, apart from TLS.
 *
 * @param credentialsFile null if callers are not authenticated
 * @param secret present if {@code credentialsFile} is
 * @param auditFile null if nothing is audited
 * @param httpHosts the lowercase host names to which the HTTP API answers if callers are not authenticated
 */
public record SecurityConfig(
        @Nullable Path credentialsFile,
        @Nullable ClusterSecret secret,
        @Nullable Path auditFile,
        Set<String> httpHosts) {
    public static final SecurityConfig DISABLED = new SecurityConfig(null, null, null, Set.of());

    static SecurityConfig parseSettings(ConfigSection root, Path configFile, SchemaDescriptor schema) {
        Path dataDirectory = root.getPath("data_directory", configFile);
        ClusterSecret secret = root.hasKey("secret_file")
                ? readSecret(root, root.getPath("secret_file", configFile), dataDirectory)
                : null;
        if (secret == null && schema.hasSensitiveField()) {
            throw root.createError(
                    "a schema with sensitive: true needs secret_file, with the same content on every node; create one with `openssl rand -hex 32`");
        }
        Path auditFile = root.hasKey("audit_log") ? root.getPath("audit_log", configFile) : null;
        if (!root.hasKey("credentials_file")) {
            return new SecurityConfig(null, secret, auditFile, listHostNames(root));
        }
        if (secret == null) {
            throw root.createError("credentials_file needs secret_file, with which the nodes' HTTP APIs authenticate");
        }
        if (!root.hasKey("tls") && !isEnabled(root, "allow_plaintext")) {
            throw root.createError("credentials_file needs a tls section, without which any process can act as a node;"
                    + " add one, or set allow_plaintext: true");
        }
        return new SecurityConfig(
                root.getPath("credentials_file", configFile),
                secret,
                auditFile == null ? dataDirectory.resolve("audit.jsonl") : auditFile,
                Set.of());
    }

    /** Throws unless {@code address} is loopback, or is protected by TLS and credentials, or that is waived. */
    static void requireProtection(ConfigSection root, String key, InetSocketAddress address) {
        if (address.getAddress().isLoopbackAddress()) {
            return;
        }
        String problem =
                "%s=%s:%s is not a loopback address".formatted(key, address.getHostString(), address.getPort());
        if (!root.hasKey("tls") && !isEnabled(root, "allow_plaintext")) {
            throw root.createError(problem + "; add a tls section, or set allow_plaintext: true");
        }
        if (!root.hasKey("credentials_file") && !isEnabled(root, "allow_unauthenticated")) {
            throw root.createError(problem + "; add credentials_file, or set allow_unauthenticated: true");
        }
    }

    /** Returns 0 if there is no secret. */
    public long getSecretFingerprint() {
        return secret == null ? 0 : secret.deriveFingerprint();
    }

    private static Set<String> listHostNames(ConfigSection root) {
        List<String> names = new ArrayList<>(root.hasKey("http_hosts") ? root.getStrings("http_hosts") : List.of());
        root.getSections("nodes", List.of("id", "zone", "address"))
                .forEach(node -> names.add(node.getAddress("address").getHostString()));
        if (root.hasKey("http_address")) {
            names.add(root.getAddress("http_address").getHostString());
        }
        return names.stream().map(name -> name.toLowerCase(Locale.ROOT)).collect(Collectors.toUnmodifiableSet());
    }

    private static boolean isEnabled(ConfigSection root, String key) {
        return root.hasKey(key) && root.getBoolean(key);
    }

    private static ClusterSecret readSecret(ConfigSection root, Path file, Path dataDirectory) {
        try {
            if (Files.exists(dataDirectory) && file.toRealPath().startsWith(dataDirectory.toRealPath())) {
                throw root.createError(
                        "secret_file=%s must be outside data_directory, whose content it protects".formatted(file));
            }
            String text = Files.readString(file).strip();
            if (text.length() < ClusterSecret.MIN_LENGTH) {
                throw root.createError(
                        "secret_file=%s must hold at least %s random characters; use `openssl rand -hex 32`"
                                .formatted(file, ClusterSecret.MIN_LENGTH));
            }
            return new ClusterSecret(text);
        } catch (IOException exception) {
            throw root.createError("cannot read secret_file=%s as text (%s)"
                    .formatted(file, exception.getClass().getSimpleName()));
        }
    }
}
