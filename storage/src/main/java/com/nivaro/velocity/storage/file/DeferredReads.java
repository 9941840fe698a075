package com.nivaro.velocity.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Batches the reads of queries that are written as blocking code. A query runs until it needs a block that it lacks, and
 * fails there. The missing blocks of all queries are read together, and each query runs again from its start. A query
 * must therefore have no side effects, and read only blocks that never change.
 */
public final class DeferredReads {
    /** A query that needs more blocks is cheaper to run once, with blocking reads. */
    private static final int MAX_RUN_COUNT = 8;

    private static final ThreadLocal<@Nullable Attempt> CURRENT = new ThreadLocal<>();

    /** Exactly one of the methods completes a query. */
    public interface Query {
        /** Computes the result and delivers it. */
        void runQuery() throws IOException;

        /** Runs the query elsewhere, with blocking reads, because it has failed or its reads cannot be batched. */
        void runFallback();
    }

    private record BlockKey(NativeFile file, long fileOffset) {}

    private DeferredReads() {}

    public static void runQueries(List<? extends Query> queries) {
        List<Attempt> attempts = new ArrayList<>();
        queries.forEach(query -> attempts.add(new Attempt(query)));
        for (int runCount = 0; runCount < MAX_RUN_COUNT && !attempts.isEmpty(); runCount++) {
            attempts.removeIf(Attempt::tryComplete);
            if (!tryReadMissingBlocks(attempts)) {
                break;
            }
        }
        attempts.forEach(attempt -> attempt.query.runFallback());
    }

    /**
     * Returns false if the caller must read by itself: outside a query, or for more than one block. Otherwise fills
     * {@code target}, or throws an exception that the caller must pass on.
     */
    public static boolean tryReadBlock(NativeFile file, long fileOffset, ByteBuffer target) throws IOException {
        Attempt attempt = CURRENT.get();
        if (attempt == null || target.remaining() != DirectFiles.BLOCK_BYTES) {
            return false;
        }
        var key = new BlockKey(file, fileOffset);
        byte[] block = attempt.blocks.get(key);
        if (block == null) {
            // The query's own reference ends with the exception.
            if (attempt.missingKey == null && file.tryRetain()) {
                attempt.missingKey = key;
            }
            throw new MissingBlockException();
        }
        target.put(block);
        return true;
    }

    /** Returns whether this thread is running a query. */
    static boolean isActive() {
        return CURRENT.get() != null;
    }

    private static boolean tryReadMissingBlocks(List<Attempt> attempts) {
        try {
            return BatchReads.tryReadBlocks(attempts);
        } catch (IOException impossible) {
            throw new IllegalStateException("Attempt.acceptBlock has failed", impossible);
        } finally {
            attempts.forEach(Attempt::releaseFile);
        }
    }

    private static final class Attempt implements BatchReads.Request {
        private final Query query;
        private final Map<BlockKey, byte[]> blocks = new HashMap<>();
        private @Nullable BlockKey missingKey;

        Attempt(Query query) {
            this.query = query;
        }

        @Override
        public NativeFile getFile() {
            return Objects.requireNonNull(missingKey).file;
        }

        @Override
        public long getFileOffset() {
            return Objects.requireNonNull(missingKey).fileOffset;
        }

        @Override
        public void acceptBlock(ByteBuffer block) {
            byte[] bytes = new byte[block.remaining()];
            block.get(bytes);
            blocks.put(Objects.requireNonNull(missingKey), bytes);
        }

        /** Returns false if the query needs the block {@link #missingKey}. */
        boolean tryComplete() {
            CURRENT.set(this);
            try {
                query.runQuery();
            } catch (IOException | RuntimeException failure) {
                if (failure instanceof MissingBlockException && missingKey != null) {
                    return false;
                }
                query.runFallback();
            } finally {
                CURRENT.set(null);
            }
            releaseFile();
            return true;
        }

        void releaseFile() {
            if (missingKey != null) {
                missingKey.file.releaseReference();
                missingKey = null;
            }
        }
    }

    private static final class MissingBlockException extends IOException {
        private static final long serialVersionUID = 1;

        MissingBlockException() {
            super("the read is deferred");
        }

        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }
}
