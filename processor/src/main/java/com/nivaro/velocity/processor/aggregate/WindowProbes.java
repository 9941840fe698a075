package com.nivaro.velocity.processor.aggregate;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.processor.format.StateDigest;
import com.nivaro.velocity.processor.window.KeyCursor;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings the window tables into the {@link StateDigest}. The layout of a table differs between replicas, so one of them
 * writes the next batch of its {@link ProbePass}, and every replica hashes its own state for those probes. A batch is
 * the {@code var} revision, the {@code i64} hash of the previous batch of its pass, the sized probes, and whether it ends a
 * pass that has skipped no table.
 */
public final class WindowProbes implements StateDigest.WindowAccess {
    private static final Hasher64 HASHER = Hashing.polymurHash2_0(0, 0);
    private static final long NO_PREVIOUS_BATCH = 0;

    private record Batch(long revision, long previousHash, List<Probe> probes, boolean completesPass) {
        static Batch decode(byte[] encoded) {
            ByteReader reader = new ByteReader(encoded);
            Batch batch = new Batch(reader.readVarLong(), reader.readLong(), readProbes(reader), reader.readBoolean());
            reader.requireEnd();
            return batch;
        }

        private static List<Probe> readProbes(ByteReader reader) {
            List<Probe> probes = new ArrayList<>();
            for (ByteReader content = new ByteReader(reader.readSizedBytes()); content.hasRemaining(); ) {
                probes.add(Probe.read(content));
            }
            return probes;
        }
    }

    private final PartitionWindows windows;
    private final LongSupplier logTime;
    private final KeyCursor cursor = new KeyCursor();
    /** The hash of the last batch of each unfinished pass that has been hashed without a gap. */
    private final Map<Integer, Long> lastBatchHashByNodeId = new HashMap<>();

    private final Set<Integer> completedNodeIds = new HashSet<>();
    private @Nullable ProbePass pass;
    private long writtenBatchHash;
    private int verifiedIndex;

    public WindowProbes(PartitionWindows windows, LongSupplier logTime) {
        this.windows = windows;
        this.logTime = logTime;
    }

    @Override
    public byte[] encodeProbes() {
        if (pass == null || pass.getRevision() != windows.getSchema().getRevision()) {
            pass = new ProbePass(windows, cursor);
            writtenBatchHash = NO_PREVIOUS_BATCH;
        }
        ByteWriter probes = new ByteWriter();
        boolean isLast = pass.writeBatch(logTime.getAsLong(), probes);
        byte[] encoded = new ByteWriter()
                .writeVarLong(pass.getRevision())
                .writeLong(writtenBatchHash)
                .writeSizedBytes(probes.toByteArray())
                .writeBoolean(isLast && !pass.hasSkippedTable())
                .toByteArray();
        writtenBatchHash = HASHER.hashBytesToLong(encoded);
        pass = isLast ? null : pass;
        return encoded;
    }

    @Override
    public boolean canHashProbes(byte[] encoded) {
        Batch batch = Batch.decode(encoded);
        return batch.revision == windows.getSchema().getRevision()
                && batch.probes.stream().allMatch(probe -> probe.hasValidIndexes(windows))
                && batch.probes.stream()
                        .mapToInt(Probe::getWindowsIndex)
                        .distinct()
                        .allMatch(index ->
                                Probe.isComparable(windows.getWindows(index).getColumns(), logTime.getAsLong()));
    }

    @Override
    public long hashProbes(int nodeId, byte[] encoded) {
        Batch batch = Batch.decode(encoded);
        Long lastBatchHash = lastBatchHashByNodeId.remove(nodeId);
        if (batch.revision != windows.getSchema().getRevision()) {
            return 0;
        }
        if (batch.previousHash == NO_PREVIOUS_BATCH || Objects.equals(lastBatchHash, batch.previousHash)) {
            if (batch.completesPass) {
                completedNodeIds.add(nodeId);
            } else {
                lastBatchHashByNodeId.put(nodeId, HASHER.hashBytesToLong(encoded));
            }
        }
        HashStream64 hash = HASHER.hashStream();
        ByteWriter buffer = new ByteWriter();
        batch.probes.forEach(probe -> probe.hashState(windows, logTime.getAsLong(), buffer, hash));
        return hash.getAsLong();
    }

    @Override
    public Set<Integer> getCompletedNodeIds() {
        return completedNodeIds;
    }

    @Override
    public boolean verifyNextPages() {
        List<KeyWindows> allWindows = windows.listCurrentWindows();
        verifiedIndex = (verifiedIndex + 1) % allWindows.size();
        ColumnStore columns = allWindows.get(verifiedIndex).getColumns();
        return columns.getStore().verifyNextPages()
                && !cursor.hasDamagedKey()
                && !columns.getRecords().hasDamagedKey();
    }
}
