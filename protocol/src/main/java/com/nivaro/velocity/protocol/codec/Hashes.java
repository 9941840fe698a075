package com.nivaro.velocity.protocol.codec;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.zip.CRC32C;

/** The checksum and the cryptographic hash that the formats use. */
public final class Hashes {
    /** Finding a provider costs several times more than hashing a short input. */
    private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(Hashes::createSha256);

    private Hashes() {}

    /** Returns the CRC-32C of the first {@code length} bytes of {@code array}. */
    public static int computeCrc32c(byte[] array, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(array, 0, length);
        return (int) checksum.getValue();
    }

    public static byte[] computeSha256(byte[] content) {
        return computeSha256(content, content.length);
    }

    /** Returns the SHA-256 of the first {@code length} bytes of {@code array}. */
    public static byte[] computeSha256(byte[] array, int length) {
        MessageDigest digest = SHA_256.get();
        digest.update(array, 0, length);
        return digest.digest();
    }

    public static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the JDK has no SHA-256", exception);
        }
    }
}
