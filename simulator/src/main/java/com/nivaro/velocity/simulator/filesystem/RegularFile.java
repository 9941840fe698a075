package com.nivaro.velocity.simulator.filesystem;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** The content of a file, as a process sees it and as it is on the device. */
final class RegularFile extends Inode {
    static final int SECTOR_BYTES = 512;

    private sealed interface Change {}

    private record Write(int offset, byte[] bytes, boolean isDirect) implements Change {}

    private record Truncation(int byteCount) implements Change {}

    private final List<Change> unsyncedChanges = new ArrayList<>();
    private byte[] content = new byte[0];
    private byte[] durableContent = new byte[0];

    @Override
    public long size() {
        return content.length;
    }

    int readBytes(ByteBuffer target, int offset) {
        if (offset >= content.length) {
            return -1;
        }
        int byteCount = Math.min(target.remaining(), content.length - offset);
        target.put(content, offset, byteCount);
        return byteCount;
    }

    void writeBytes(byte[] bytes, int offset, boolean isDirect) {
        addChange(new Write(offset, bytes, isDirect));
    }

    void truncateTo(long byteCount) {
        if (byteCount < content.length) {
            addChange(new Truncation((int) byteCount));
        }
    }

    void syncContent() {
        persistChanges(() -> true);
        unsyncedChanges.clear();
    }

    /** As on Linux, the cached writes count as clean after a failed fsync, so that no later fsync writes them. */
    void failSync(RandomGenerator random) {
        if (unsyncedChanges.stream().anyMatch(change -> change instanceof Write write && !write.isDirect)) {
            persistChanges(random::nextBoolean);
            unsyncedChanges.clear();
        }
    }

    /** Loses all unsynced changes, keeps them all, or decides for each sector and each change of the size. */
    void losePower(RandomGenerator random) {
        double keptShare = random.nextInt(5) / 4.0;
        persistChanges(() -> random.nextDouble() < keptShare);
        replaceContent(durableContent);
    }

    /** Flips a bit, zeroes a sector, overwrites a sector with another, or truncates the file. It must not be empty. */
    void damageContent(RandomGenerator random) {
        byte[] damaged = content.clone();
        int offset = random.nextInt(damaged.length);
        int sectorOffset = offset - offset % SECTOR_BYTES;
        int sectorBytes = Math.min(SECTOR_BYTES, damaged.length - sectorOffset);
        switch (random.nextInt(4)) {
            case 0 -> damaged[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            case 1 -> Arrays.fill(damaged, sectorOffset, sectorOffset + sectorBytes, (byte) 0);
            case 2 -> {
                int sourceOffset = random.nextInt(damaged.length - sectorBytes + 1) & -SECTOR_BYTES;
                System.arraycopy(content, sourceOffset, damaged, sectorOffset, sectorBytes);
            }
            default -> damaged = Arrays.copyOf(damaged, offset);
        }
        replaceContent(damaged);
    }

    /** Returns a synced file with the content that a process sees. */
    RegularFile copy() {
        var copy = new RegularFile();
        copy.replaceContent(content);
        return copy;
    }

    private void replaceContent(byte[] bytes) {
        unsyncedChanges.clear();
        content = bytes.clone();
        durableContent = bytes.clone();
    }

    private void addChange(Change change) {
        content = applyChange(content, change, () -> true);
        unsyncedChanges.add(change);
    }

    private void persistChanges(BooleanSupplier isKept) {
        for (Change change : unsyncedChanges) {
            durableContent = applyChange(durableContent, change, isKept);
        }
    }

    private static byte[] applyChange(byte[] target, Change change, BooleanSupplier isKept) {
        return switch (change) {
            case Truncation(int byteCount) -> isKept.getAsBoolean() ? Arrays.copyOf(target, byteCount) : target;
            case Write(int offset, byte[] bytes, boolean _) -> {
                int endOffset = offset + bytes.length;
                byte[] result =
                        endOffset > target.length && isKept.getAsBoolean() ? Arrays.copyOf(target, endOffset) : target;
                endOffset = Math.min(endOffset, result.length);
                for (int start = offset, end; start < endOffset; start = end) {
                    end = Math.min(endOffset, start - start % SECTOR_BYTES + SECTOR_BYTES);
                    if (isKept.getAsBoolean()) {
                        System.arraycopy(bytes, start - offset, result, start, end - start);
                    }
                }
                yield result;
            }
        };
    }
}
