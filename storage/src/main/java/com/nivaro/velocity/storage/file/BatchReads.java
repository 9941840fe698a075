package com.nivaro.velocity.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Reads blocks together through {@code io_uring}, for a fraction of the CPU time and latency of blocking reads ({@code
 * journal/design/history-index.md}). It is only a shortcut: the caller reads each block that it did not get in the ordinary
 * way, which also reports the errors. Thread-safe.
 */
public final class BatchReads {
    /** Holds at most as many rings as threads have read at once. */
    private static final Queue<IoRing> IDLE_RINGS = new ConcurrentLinkedQueue<>();

    private static final AtomicBoolean IS_UNAVAILABLE = new AtomicBoolean();

    /** The read of {@link DirectFiles#BLOCK_BYTES} at an aligned offset. */
    public interface Request {
        NativeFile getFile();

        long getFileOffset();

        /** {@code block} is valid only during the call. */
        void acceptBlock(ByteBuffer block) throws IOException;
    }

    private BatchReads() {}

    /** Returns false once {@code io_uring} has failed. */
    public static boolean isAvailable() {
        return !IS_UNAVAILABLE.get();
    }

    /** Returns whether every request got its block. */
    public static boolean tryReadBlocks(List<? extends Request> requests) throws IOException {
        if (IS_UNAVAILABLE.get() || DeferredReads.isActive()) {
            return false;
        }
        for (int start = 0; start < requests.size(); start += IoRing.ENTRY_COUNT) {
            List<? extends Request> batch =
                    requests.subList(start, Math.min(requests.size(), start + IoRing.ENTRY_COUNT));
            IoRing ring = tryRunReads(batch);
            if (ring == null || !deliverBlocks(ring, batch)) {
                return false;
            }
        }
        return true;
    }

    private static @Nullable IoRing tryRunReads(List<? extends Request> batch) {
        for (Request request : batch) {
            if (request.getFile().getDescriptor() == NativeFile.NO_DESCRIPTOR) {
                return null;
            }
        }
        try {
            IoRing idleRing = IDLE_RINGS.poll();
            IoRing ring = idleRing == null ? new IoRing() : idleRing;
            for (int i = 0; i < batch.size(); i++) {
                ring.setRead(
                        i, batch.get(i).getFile().getDescriptor(), batch.get(i).getFileOffset());
            }
            ring.runReads(batch.size());
            return ring;
        } catch (IOException failure) {
            if (!IS_UNAVAILABLE.getAndSet(true)) {
                LoggerFactory.getLogger(BatchReads.class)
                        .info("io_uring is unavailable, so lookups use blocking reads: {}", failure.getMessage());
            }
            return null;
        }
    }

    private static boolean deliverBlocks(IoRing ring, List<? extends Request> batch) throws IOException {
        try {
            for (int i = 0; i < batch.size(); i++) {
                ByteBuffer block = ring.getBlock(i);
                if (block.remaining() != DirectFiles.BLOCK_BYTES) {
                    return false;
                }
                batch.get(i).acceptBlock(block);
            }
            return true;
        } finally {
            IDLE_RINGS.add(ring);
        }
    }
}
