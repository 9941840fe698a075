package com.nivaro.velocity.objectstore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.crypto.tink.StreamingAead;
import com.google.crypto.tink.subtle.AesGcmHkdfStreaming;
import com.google.crypto.tink.subtle.Hkdf;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.HexFormat;

/** The operator's key. Each object gets its own key from it, through Tink's AES-256-GCM-HKDF streaming construction. */
public final class EncryptionKey {
    private static final int KEY_BYTES = 32;
    private static final int SEGMENT_BYTES = 64 << 10;
    private static final int MAX_FILE_BYTES = 1024;

    private final AesGcmHkdfStreaming cipher;
    private final String fingerprint;

    EncryptionKey(byte[] key) {
        try {
            cipher = new AesGcmHkdfStreaming(key, "HmacSha256", KEY_BYTES, SEGMENT_BYTES, 0);
            fingerprint = HexFormat.of()
                    .formatHex(Hkdf.computeHkdf(
                            "HmacSha256", key, new byte[0], "velocity backup key fingerprint".getBytes(UTF_8), 8));
        } catch (GeneralSecurityException failure) {
            throw new IllegalStateException("the JDK lacks AES-GCM or HMAC-SHA-256", failure);
        }
    }

    /** No message quotes the file's content. */
    public static EncryptionKey readFile(Path file) throws IOException {
        byte[] key;
        try (InputStream input = Files.newInputStream(file)) {
            key = Base64.getDecoder().decode(new String(input.readNBytes(MAX_FILE_BYTES), ISO_8859_1).strip());
        } catch (IllegalArgumentException _) {
            key = new byte[0];
        }
        if (key.length != KEY_BYTES) {
            throw new IOException("key file %s must hold %s bytes in Base64; create one with `openssl rand -base64 %s`"
                    .formatted(file, KEY_BYTES, KEY_BYTES));
        }
        return new EncryptionKey(key);
    }

    StreamingAead getCipher() {
        return cipher;
    }

    /** Tells keys apart, and reveals nothing about them. */
    String getFingerprint() {
        return fingerprint;
    }

    /** The result is negative for a size that no ciphertext has. */
    long computePlaintextBytes(long ciphertextBytes) {
        int tagBytes = cipher.getCiphertextOverhead();
        return ciphertextBytes - cipher.getHeaderLength() - Math.ceilDiv(ciphertextBytes, SEGMENT_BYTES) * tagBytes;
    }
}
