package com.nivaro.velocity.server.security;

import com.nivaro.velocity.client.admin.SecurityProblems;
import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.server.config.ConfigException;
import com.nivaro.velocity.server.config.TextFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The latest valid content of a credentials file. One thread reloads it, and any thread looks a hash up. */
final class CredentialStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(CredentialStore.class);

    private final Path file;
    private final AuditLog audit;

    /** Null after an invalid file has revoked a credential. */
    private @Nullable String adoptedText;

    private String previousText;
    private String lastFailure = "";
    private volatile Map<String, Principal> principalsByHash = Map.of();
    private volatile long digest;

    /** The counter that names why the file has not been adopted, or null. */
    private volatile @Nullable String rejectionCounter;

    /** Also those of the credentials that this process has seen removed, so that their refusals can be attributed. */
    private final Map<String, String> namesByHash = new ConcurrentHashMap<>();

    /** Throws {@link ConfigException} if the file is unreadable or invalid. */
    CredentialStore(Path file, AuditLog audit) {
        this.file = file;
        this.audit = audit;
        previousText = readFile();
        adoptText(previousText);
    }

    @Nullable
    Principal findPrincipal(String hash) {
        return principalsByHash.get(hash);
    }

    @Nullable
    String findName(String hash) {
        return namesByHash.get(hash);
    }

    void addCounters(Map<String, Long> counters) {
        counters.put(SecurityProblems.CREDENTIALS_DIGEST, digest);
        String rejection = rejectionCounter;
        if (rejection != null) {
            counters.put(rejection, 1L);
        }
    }

    /** Adopts a change once two calls in a row have read it, so that a half-written file revokes nothing. */
    void reloadFile() {
        try {
            String text = readFile();
            boolean isStable = text.equals(previousText);
            previousText = text;
            if (isStable && !text.equals(adoptedText)) {
                adoptText(text);
            }
            if (text.equals(adoptedText)) {
                rejectionCounter = null;
            }
            lastFailure = "";
        } catch (ConfigException failure) {
            rejectionCounter = failure.getCause() instanceof IOException
                    ? SecurityProblems.CREDENTIALS_UNREADABLE
                    : SecurityProblems.CREDENTIALS_MALFORMED;
            String message = String.valueOf(failure.getMessage());
            if (!message.equals(lastFailure)) {
                LOGGER.warn("keeping the previous credentials, apart from revoked ones: {}", message);
                audit.recordAction(AuditRecord.forNode("credentials_rejected", message));
            }
            lastFailure = message;
        }
    }

    private void adoptText(String text) {
        Map<String, Principal> latest = new HashMap<>();
        try {
            for (CredentialEntry entry : CredentialEntry.parseFile(text, file.toString())) {
                Principal principal = entry.toPrincipal();
                latest.put(entry.hash(), principal);
            }
        } catch (IllegalArgumentException exception) {
            applyRevocations(text);
            throw new ConfigException(String.valueOf(exception.getMessage()), exception);
        }
        setPrincipals(latest);
        adoptedText = text;
    }

    /**
     * An invalid file adds no credential, but a mistake in one line must not keep those that other lines have removed or changed.
     * One that an invalid line names stays as it is. A text without any of the current credentials is taken for another file.
     */
    private void applyRevocations(String invalidText) {
        Map<String, Principal> validPrincipals = new HashMap<>();
        Set<String> invalidWords = new HashSet<>();
        for (String line : invalidText.lines().toList()) {
            try {
                for (CredentialEntry entry : CredentialEntry.parseFile(line, file.toString())) {
                    if (validPrincipals.put(entry.hash(), entry.toPrincipal()) != null) {
                        invalidWords.add(entry.hash());
                    }
                }
            } catch (IllegalArgumentException _) {
                if (invalidText.endsWith(line)) {
                    // A truncated copy has not removed the lines that it lacks.
                    return;
                }
                invalidWords.addAll(List.of(line.strip().split("\\s+", -1)));
            }
        }
        Map<String, Principal> remaining = new HashMap<>();
        principalsByHash.forEach((hash, principal) -> {
            Principal latest = invalidWords.contains(hash) || invalidWords.contains(principal.name())
                    ? principal
                    : validPrincipals.get(hash);
            if (latest != null) {
                remaining.put(hash, latest);
            }
        });
        if (!remaining.isEmpty() && !remaining.equals(principalsByHash)) {
            setPrincipals(remaining);
            adoptedText = null;
        }
    }

    private void setPrincipals(Map<String, Principal> latest) {
        recordMissing("credential_removed", principalsByHash, latest);
        recordMissing("credential_loaded", latest, principalsByHash);
        principalsByHash = Map.copyOf(latest);
        latest.forEach((hash, principal) -> namesByHash.put(hash, principal.name()));
        digest = computeDigest(latest);
        LOGGER.info("using {} credentials from {}", latest.size(), file);
    }

    /** Returns 48 bits, which a metric holds exactly, that depend on the credentials and their roles, but not their order. */
    private static long computeDigest(Map<String, Principal> principals) {
        StringBuilder text = new StringBuilder();
        new TreeMap<>(principals)
                .forEach((hash, principal) -> text.append(hash).append(new TreeMap<>(principal.roleMasksByStream())));
        return ByteBuffer.wrap(Hashes.computeSha256(text.toString().getBytes(StandardCharsets.UTF_8)))
                        .getLong()
                >>> 16;
    }

    /** Records {@code event} for each credential of {@code source} that {@code other} lacks or has with other roles. */
    private void recordMissing(String event, Map<String, Principal> source, Map<String, Principal> other) {
        source.forEach((hash, principal) -> {
            if (!principal.equals(other.get(hash))) {
                audit.recordAction(AuditRecord.forNode(event, principal.name()));
            }
        });
    }

    private String readFile() {
        try {
            return TextFiles.readText(file);
        } catch (IOException exception) {
            throw new ConfigException(
                    "cannot read credentials_file=%s (%s)"
                            .formatted(file, exception.getClass().getSimpleName()),
                    exception);
        }
    }
}
