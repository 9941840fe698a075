package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.HashKey;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReferenceArray;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/** AES-128-CMAC of RFC 4493 on the JDK's AES, because the JDK has no CMAC. Thread-safe. */
final class AesCmac {
    private static final int BLOCK_BYTES = 16;
    private static final BigInteger POLYNOMIAL = BigInteger.ONE.shiftLeft(128).or(BigInteger.valueOf(0x87));
    private static final int SLOT_COUNT = 64;

    /** Keeps the slots in separate cache lines. */
    private static final int SLOT_STRIDE = 16;

    private final SecretKeySpec key;
    private final byte[] fullBlockSubkey;
    private final byte[] paddedBlockSubkey;

    /** A {@code ThreadLocal} would create a cipher for every virtual thread. */
    private final AtomicReferenceArray<Cipher> idleCiphers = new AtomicReferenceArray<>(SLOT_COUNT * SLOT_STRIDE);

    AesCmac(HashKey hashKey) {
        key = new SecretKeySpec(
                new ByteWriter()
                        .writeLong(hashKey.low())
                        .writeLong(hashKey.high())
                        .toByteArray(),
                "AES");
        byte[] block = new byte[BLOCK_BYTES];
        encryptBlock(createCipher(), block);
        fullBlockSubkey = doubleBlock(block);
        paddedBlockSubkey = doubleBlock(fullBlockSubkey);
    }

    /** Hashes the first {@code length} bytes of {@code input}. */
    UUID computeHash(byte[] input, int length) {
        int slot = (int) (Thread.currentThread().getId() % SLOT_COUNT) * SLOT_STRIDE;
        Cipher idleCipher = idleCiphers.getAndSet(slot, null);
        Cipher cipher = idleCipher == null ? createCipher() : idleCipher;
        byte[] block = new byte[BLOCK_BYTES];
        int offset = 0;
        for (; length - offset > BLOCK_BYTES; offset += BLOCK_BYTES) {
            xorBytes(block, input, offset, BLOCK_BYTES);
            encryptBlock(cipher, block);
        }
        int lastLength = length - offset;
        xorBytes(block, input, offset, lastLength);
        if (lastLength < BLOCK_BYTES) {
            block[lastLength] ^= (byte) 0x80;
        }
        xorBytes(block, lastLength < BLOCK_BYTES ? paddedBlockSubkey : fullBlockSubkey, 0, BLOCK_BYTES);
        encryptBlock(cipher, block);
        idleCiphers.setRelease(slot, cipher);
        ByteBuffer result = ByteBuffer.wrap(block);
        return new UUID(result.getLong(), result.getLong());
    }

    @SuppressWarnings("InsecureCryptoUsage") // CMAC chains single blocks itself.
    private Cipher createCipher() {
        try {
            Cipher cipher = Cipher.getInstance("AES/ECB/NoPadding");
            cipher.init(Cipher.ENCRYPT_MODE, key);
            return cipher;
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("every JDK provides AES", exception);
        }
    }

    private static void encryptBlock(Cipher cipher, byte[] block) {
        try {
            cipher.update(block, 0, BLOCK_BYTES, block, 0);
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("AES refused a whole block", exception);
        }
    }

    private static void xorBytes(byte[] block, byte[] source, int sourceOffset, int length) {
        for (int index = 0; index < length; index++) {
            block[index] ^= source[sourceOffset + index];
        }
    }

    /** Multiplies by x in GF(2^128). */
    private static byte[] doubleBlock(byte[] block) {
        BigInteger shifted = new BigInteger(1, block).shiftLeft(1);
        BigInteger product = shifted.testBit(128) ? shifted.xor(POLYNOMIAL) : shifted;
        return ByteBuffer.allocate(BLOCK_BYTES)
                .putLong(product.shiftRight(Long.SIZE).longValue())
                .putLong(product.longValue())
                .array();
    }
}
