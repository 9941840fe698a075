package com.nivaro.velocity.objectstore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.crypto.tink.StreamingAead;
import com.google.crypto.tink.subtle.AesGcmHkdfStreaming;
import com.google.crypto.tink.subtle.Hkdf;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.HexFormat;

/** The operator's key. Each object gets its own key from it, through Tink's AES-256-GCM-HKDF streaming construction. */
public final class EncryptionKey {
    private static final int KEY_BYTES = 32;
    private static final int SEGMENT_BYTES = 64 << 10;
    private static final int WARM_UP_SEGMENT_BYTES = 256;
    private static final int WARM_UP_ROUND_COUNT = 40;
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
        Thread.ofPlatform().daemon().name("cipher-warm-up").start(EncryptionKey::warmUpCipher);
        return new EncryptionKey(key);
    }

    /**
     * The JVM uses the CPU's AES instructions only once it has compiled their callers, after thousands of segments. With
     * real ones, that takes about a gigabyte at a fraction of the speed, in which an archive falls behind.
     */
    private static void warmUpCipher() {
        try {
            var warmUp =
                    new AesGcmHkdfStreaming(new byte[KEY_BYTES], "HmacSha256", KEY_BYTES, WARM_UP_SEGMENT_BYTES, 0);
            byte[] plaintext = new byte[WARM_UP_SEGMENT_BYTES * 1000];
            for (int round = 0; round < WARM_UP_ROUND_COUNT; round++) {
                var ciphertext = new ByteArrayOutputStream(2 * plaintext.length);
                try (OutputStream output = warmUp.newEncryptingStream(ciphertext, new byte[0])) {
                    output.write(plaintext);
                }
                warmUp.newDecryptingStream(new ByteArrayInputStream(ciphertext.toByteArray()), new byte[0])
                        .readAllBytes();
            }
        } catch (GeneralSecurityException | IOException failure) {
            throw new IllegalStateException("the cipher has failed on constant input", failure);
        }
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
