package com.nivaro.velocity.server.config;

import com.nivaro.velocity.client.Credential;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.protocol.hashing.HashAlgorithm;
import com.nivaro.velocity.protocol.hashing.HashKey;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The content of {@code secret_file}. It never leaves the node: only values derived from it by HMAC-SHA-256 do. */
public final class ClusterSecret {
    static final int MIN_LENGTH = 32;

    private static final String ALGORITHM = "HmacSHA256";

    private final SecretKeySpec key;

    ClusterSecret(String text) {
        key = new SecretKeySpec(text.getBytes(StandardCharsets.UTF_8), ALGORITHM);
    }

    /** Throws {@link IllegalArgumentException} if {@code file} cannot be a {@code secret_file}. */
    public static ClusterSecret readFile(Path file) throws IOException {
        String text = Files.readString(file).strip();
        if (text.length() < MIN_LENGTH) {
            throw new IllegalArgumentException(
                    "%s has fewer than the %s characters of a secret".formatted(file, MIN_LENGTH));
        }
        return new ClusterSecret(text);
    }

    /** Returns a secret that no cluster has. */
    public static ClusterSecret generateSecret() {
        return new ClusterSecret(Credential.generate().getSecret());
    }

    /** Returns a value that tells secrets apart and reveals nothing about them. */
    public long deriveFingerprint() {
        return LittleEndian.getLong(deriveBytes("fingerprint"), 0);
    }

    /** Returns the credential that every node accepts from the clients inside the nodes. */
    public Credential deriveNodeCredential() {
        return Credential.fromBytes(deriveBytes("node credential"));
    }

    /** Returns the value with which {@code node} proves its address to a node whose map lacks it. */
    public long deriveAddressTag(NodeAddress node) {
        return LittleEndian.getLong(
                deriveBytes("address of node %s %s:%s".formatted(node.id(), node.host(), node.port())), 0);
    }

    /** Returns the value that is printed with each hash of a stream. */
    public int deriveHashTag(String streamName) {
        return LittleEndian.getInt(deriveBytes("hash tag of stream " + streamName), 0);
    }

    public HashKey deriveHashKey(String streamName, HashAlgorithm algorithm) {
        byte[] bytes = deriveBytes(
                switch (algorithm) {
                    case SIPHASH -> "hash key of stream " + streamName;
                    case AES_CMAC -> "AES-CMAC key of stream " + streamName;
                });
        return new HashKey(streamName, LittleEndian.getLong(bytes, 0), LittleEndian.getLong(bytes, Long.BYTES));
    }

    @Override
    public String toString() {
        return "ClusterSecret[redacted]";
    }

    private byte[] deriveBytes(String purpose) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(key);
            return mac.doFinal(purpose.getBytes(StandardCharsets.UTF_8));
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("every JDK provides " + ALGORITHM, exception);
        }
    }
}
