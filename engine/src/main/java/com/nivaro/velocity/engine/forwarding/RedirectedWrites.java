package com.nivaro.velocity.engine.forwarding;

import com.nivaro.velocity.protocol.codec.ByteReader;
import java.util.zip.CRC32C;

/**
 * The checksums of the writes that a slow follower has recently redirected. A write that returns shows that its client
 * cannot reach the owner. A collision or an eviction only changes the route of one attempt.
 */
final class RedirectedWrites {
    private static final int SLOT_COUNT = 512;

    private final int[] checksums = new int[SLOT_COUNT];
    private final CRC32C checksum = new CRC32C();

    /** Returns false if the write has been added before. It does not advance {@code body}. */
    boolean tryAddWrite(ByteReader body) {
        checksum.reset();
        checksum.update(body.getArray(), body.getOffset(), body.getRemaining());
        int value = (int) checksum.getValue();
        int slot = value & (SLOT_COUNT - 1);
        boolean isNew = checksums[slot] != value;
        checksums[slot] = value;
        return isNew;
    }
}
