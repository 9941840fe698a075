package com.nivaro.velocity.client.internal.codec;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.protocol.hashing.HashKey;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReferenceArray;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/** AES-128-CMAC of RFC 4493 on the JDK's AES, because the JDK has no CMAC. Thread-safe. */
public final class AesCmac {
    private static final int BLOCK_BYTES = 16;
    private static final BigInteger POLYNOMIAL = BigInteger.ONE.shiftLeft(128).or(BigInteger.valueOf(0x87));
    private static final int SLOT_COUNT = 64;

    /** Keeps the slots in separate cache lines. */
    private static final int SLOT_STRIDE = 16;

    private final SecretKeySpec key;
    private final byte[] fullBlockSubkey;
    private final byte[] paddedBlockSubkey;

    /** A {@code ThreadLocal} would create a cipher for every virtual thread. */
    private final AtomicReferenceArray<BlockCipher> idleCiphers = new AtomicReferenceArray<>(SLOT_COUNT * SLOT_STRIDE);

    public AesCmac(HashKey hashKey) {
        key = new SecretKeySpec(
                new ByteWriter()
                        .writeLong(hashKey.low())
                        .writeLong(hashKey.high())
                        .toByteArray(),
                "AES");
        BlockCipher cipher = new BlockCipher(key);
        cipher.encryptBlock();
        fullBlockSubkey = doubleBlock(cipher.output);
        paddedBlockSubkey = doubleBlock(fullBlockSubkey);
    }

    public UUID computeHash(byte[] input, int start, int length) {
        int slot = (int) (Thread.currentThread().getId() % SLOT_COUNT) * SLOT_STRIDE;
        BlockCipher idleCipher = idleCiphers.getAndSet(slot, null);
        BlockCipher cipher = idleCipher == null ? new BlockCipher(key) : idleCipher;
        Arrays.fill(cipher.output, (byte) 0);
        int offset = start;
        for (; start + length - offset > BLOCK_BYTES; offset += BLOCK_BYTES) {
            xorBlocks(cipher.output, input, offset, cipher.input);
            cipher.encryptBlock();
        }
        int lastLength = start + length - offset;
        xorBlocks(cipher.output, lastLength < BLOCK_BYTES ? paddedBlockSubkey : fullBlockSubkey, 0, cipher.input);
        for (int index = 0; index < lastLength; index++) {
            cipher.input[index] ^= input[offset + index];
        }
        if (lastLength < BLOCK_BYTES) {
            cipher.input[lastLength] ^= (byte) 0x80;
        }
        cipher.encryptBlock();
        UUID hash = new UUID(
                Long.reverseBytes(LittleEndian.getLong(cipher.output, 0)),
                Long.reverseBytes(LittleEndian.getLong(cipher.output, Long.BYTES)));
        idleCiphers.setRelease(slot, cipher);
        return hash;
    }

    private static void xorBlocks(byte[] left, byte[] right, int rightOffset, byte[] result) {
        for (int offset = 0; offset < BLOCK_BYTES; offset += Long.BYTES) {
            LittleEndian.putLong(
                    result,
                    offset,
                    LittleEndian.getLong(left, offset) ^ LittleEndian.getLong(right, rightOffset + offset));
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

    /** AES with its buffers. They are separate, because the JDK copies an input that is also the output. */
    private static final class BlockCipher {
        final byte[] input = new byte[BLOCK_BYTES];
        final byte[] output = new byte[BLOCK_BYTES];
        private final Cipher cipher;

        @SuppressWarnings("InsecureCryptoUsage") // CMAC chains single blocks itself.
        BlockCipher(SecretKeySpec key) {
            try {
                cipher = Cipher.getInstance("AES/ECB/NoPadding");
                cipher.init(Cipher.ENCRYPT_MODE, key);
            } catch (GeneralSecurityException exception) {
                throw new IllegalStateException("every JDK provides AES", exception);
            }
        }

        void encryptBlock() {
            try {
                cipher.update(input, 0, BLOCK_BYTES, output, 0);
            } catch (GeneralSecurityException exception) {
                throw new IllegalStateException("AES refused a whole block", exception);
            }
        }
    }
}
