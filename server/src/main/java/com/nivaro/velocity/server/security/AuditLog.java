package com.nivaro.velocity.server.security;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;

import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.storage.file.Directories;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Writes JSON Lines to a rotated file. Recording never blocks on the disk. Each credential has a quota for the actions of
 * each operation, so it displaces no other's, from the queue or through the rotation. Refusals have a queue of their own,
 * whose capacity per {@link #flushRecords} bounds their rate. Beyond it, each credential still gets its first refusal and a
 * count of the others. Thread-safe.
 */
final class AuditLog {
    static final long DEFAULT_MAX_FILE_BYTES = 64 << 20;
    static final int ROTATED_FILE_COUNT = 9;
    static final int MAX_REFUSALS_PER_FLUSH = 10;
    static final int MAX_DETAIL_LENGTH = 256;

    /** Two requests to each of the most partitions that a cluster can have. */
    static final int MAX_ACTION_BURST = 2 * Limits.MAX_PARTITION_COUNT;

    static final int SUSTAINED_ACTIONS_PER_FLUSH = 10;

    private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);

    private final @Nullable Path file;
    private final int nodeId;
    private final long maxFileBytes;

    /** Bounded by the quotas, which only a flush replenishes. */
    private final BlockingQueue<AuditRecord> actions = new LinkedBlockingQueue<>();

    private final Map<ActionKind, ActionQuota> quotasByKind = new ConcurrentHashMap<>();
    private final BlockingQueue<AuditRecord> refusals = new ArrayBlockingQueue<>(MAX_REFUSALS_PER_FLUSH);
    private final AtomicLong droppedRefusalCount = new AtomicLong();
    private final Map<String, CredentialRefusals> refusalsByCredential = new ConcurrentHashMap<>();
    private long unwrittenCount;

    private record ActionKind(
            @Nullable String credential, @Nullable String operation) {}

    /** {@code droppedCount} is that since the last flush. */
    private record ActionQuota(int usedCount, long droppedCount) {}

    /** The refusals of one credential since the last flush. */
    private record CredentialRefusals(
            long droppedCount, @Nullable AuditRecord overflowRecord) {}

    /** Discards every record if {@code file} is null. Throws if the file cannot be written. */
    AuditLog(@Nullable Path file, int nodeId, long maxFileBytes) throws IOException {
        this.file = file;
        this.nodeId = nodeId;
        this.maxFileBytes = maxFileBytes;
        if (file != null) {
            Files.createDirectories(file.toAbsolutePath().getParent());
            appendText(file, "");
        }
    }

    void recordAction(AuditRecord record) {
        if (file == null) {
            return;
        }
        quotasByKind.compute(new ActionKind(record.credential(), record.operation()), (_, quota) -> {
            int usedCount = quota == null ? 0 : quota.usedCount;
            long droppedCount = quota == null ? 0 : quota.droppedCount;
            if (usedCount == MAX_ACTION_BURST) {
                return new ActionQuota(usedCount, droppedCount + 1);
            }
            actions.add(record);
            return new ActionQuota(usedCount + 1, droppedCount);
        });
    }

    void recordRefusal(AuditRecord record) {
        if (file == null) {
            return;
        }
        boolean isQueued = refusals.offer(record);
        if (record.credential() != null) {
            refusalsByCredential.merge(
                    record.credential(),
                    new CredentialRefusals(0, isQueued ? null : record),
                    (earlier, _) ->
                            new CredentialRefusals(earlier.droppedCount + (isQueued ? 0 : 1), earlier.overflowRecord));
        } else if (!isQueued) {
            droppedRefusalCount.incrementAndGet();
        }
    }

    /** Writes and syncs the queued records, and the number of those that were dropped. */
    synchronized void flushRecords() {
        List<AuditRecord> records = new ArrayList<>();
        actions.drainTo(records);
        refusals.drainTo(records);
        long recordCount = records.size();
        for (String credential : List.copyOf(refusalsByCredential.keySet())) {
            CredentialRefusals recent = Objects.requireNonNull(refusalsByCredential.remove(credential));
            if (recent.overflowRecord != null) {
                records.add(recent.overflowRecord);
                recordCount++;
            }
            if (recent.droppedCount > 0) {
                records.add(new AuditRecord(
                        Instant.now(), "refusals_dropped", credential, null, null, "count=" + recent.droppedCount));
                recordCount += recent.droppedCount;
            }
        }
        recordCount += replenishQuotas(records);
        recordCount += addCount(records, "refusals_dropped", droppedRefusalCount.getAndSet(0));
        addCount(records, "records_lost", unwrittenCount);
        if (file == null || records.isEmpty()) {
            return;
        }
        records.sort(Comparator.comparing(AuditRecord::time));
        StringBuilder text = new StringBuilder();
        records.forEach(record -> text.append(formatRecord(record)).append('\n'));
        try {
            appendText(file, text);
            unwrittenCount = 0;
        } catch (IOException failure) {
            if (unwrittenCount == 0) {
                LOGGER.error("cannot write audit_log={}: {}", file, failure.toString());
            }
            unwrittenCount += recordCount;
        }
    }

    /** Adds a record for each kind of action that has exceeded its quota, and returns the number of those actions. */
    private long replenishQuotas(List<AuditRecord> records) {
        var droppedCount = new AtomicLong();
        for (ActionKind kind : List.copyOf(quotasByKind.keySet())) {
            quotasByKind.computeIfPresent(kind, (_, quota) -> {
                if (quota.droppedCount > 0) {
                    records.add(new AuditRecord(
                            Instant.now(),
                            "actions_dropped",
                            kind.credential,
                            null,
                            kind.operation,
                            "count=" + quota.droppedCount));
                    droppedCount.addAndGet(quota.droppedCount);
                }
                int usedCount = quota.usedCount - SUSTAINED_ACTIONS_PER_FLUSH;
                return usedCount > 0 ? new ActionQuota(usedCount, 0) : null;
            });
        }
        return droppedCount.get();
    }

    private static long addCount(List<AuditRecord> records, String event, long count) {
        if (count > 0) {
            records.add(AuditRecord.forNode(event, "count=" + count));
        }
        return count;
    }

    private String formatRecord(AuditRecord record) {
        Map<String, @Nullable Object> members = new LinkedHashMap<>();
        members.put("time", record.time().toString());
        members.put("node", nodeId);
        members.put("event", record.event());
        members.put("credential", record.credential());
        members.put(
                "address",
                record.address() instanceof InetSocketAddress address ? NetUtil.toSocketAddressString(address) : null);
        members.put("operation", record.operation());
        String detail = record.detail();
        members.put("detail", detail.substring(0, Math.min(detail.length(), MAX_DETAIL_LENGTH)));
        members.values().removeIf(Objects::isNull);
        return JsonMapper.shared()
                .writer()
                .with(JsonWriteFeature.ESCAPE_NON_ASCII)
                .writeValueAsString(members);
    }

    /** Opens the file each time, so that an external tool may move it. */
    private void appendText(Path currentFile, CharSequence text) throws IOException {
        if (currentFile.toFile().length() >= maxFileBytes) {
            // Only the files before the first free index move, so that repeating a failed rotation deletes none.
            int freeIndex = 1;
            while (freeIndex < ROTATED_FILE_COUNT && !Files.notExists(Path.of(currentFile + "." + freeIndex))) {
                freeIndex++;
            }
            for (int index = freeIndex; index > 0; index--) {
                Path source = index == 1 ? currentFile : Path.of(currentFile + "." + (index - 1));
                if (Files.exists(source)) {
                    Files.move(source, Path.of(currentFile + "." + index), REPLACE_EXISTING);
                }
            }
        }
        boolean isCreated = !Files.exists(currentFile);
        Files.writeString(currentFile, endsWithPartialLine(currentFile) ? "\n" + text : text, CREATE, APPEND, DSYNC);
        if (isCreated) {
            // DSYNC does not cover the file's name, nor the renames of a rotation.
            Directories.syncPath(currentFile.resolveSibling("."));
        }
    }

    /** A full disk or a power loss can end a write early, and the next record must not share that line. */
    private static boolean endsWithPartialLine(Path currentFile) throws IOException {
        if (currentFile.toFile().length() == 0 || !Files.isReadable(currentFile)) {
            return false;
        }
        try (var content = new RandomAccessFile(currentFile.toFile(), "r")) {
            content.seek(content.length() - 1);
            return content.read() != '\n';
        }
    }
}
