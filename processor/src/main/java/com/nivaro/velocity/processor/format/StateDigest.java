package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A running hash of every record and window input, in the order of their application. It detects replicas that have
 * diverged. The owner proposes a command before it has applied the commands in front of it, so each digest command
 * takes a sample and carries the sample of an earlier one. It can also name keys, whose window values the sample then covers.
 *
 * <p>It mixes in two checksums per entry, which do not depend on how the bytes were divided among calls. Release 0.1.0
 * computed another hash, and its replicas have checkpoints at different offsets, so the entries before {@link
 * #startHashing} are left out.
 */
public final class StateDigest {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Only a replica whose checkpoints are behind reaches this size. Its trail then lacks the later values. */
    private static final int MAX_TRAIL_BYTES = 8 << 20;

    private final CRC32C recordChecksum = new CRC32C();
    private final CRC32C inputChecksum = new CRC32C();
    private final Map<Integer, byte[]> peerProbesByNodeId = new TreeMap<>();
    private int ownNodeId;
    private boolean isStarted;
    private long value;
    private long sampleOffset;
    private long sampleValue;
    private long mismatchCount;
    private @Nullable WindowAccess windows;
    private boolean writesProbes = true;

    /** The number of samples since this instance was created. */
    private long sampleCount;

    private long intervalRecordHash;
    private long sampleRecordHash;

    private ByteWriter trail = new ByteWriter();
    private long lastTrailValue;
    private boolean hasAbsentPeer;

    /** The window tables, whose memory differs between replicas. */
    public interface WindowAccess {
        /** Returns a batch that names some keys; successive calls make passes over all. */
        byte[] encodeProbes();

        /** Returns whether a batch from another replica is valid for the current state. Throws if it is malformed. */
        boolean canHashProbes(byte[] batch);

        /** Returns a hash of the state at log time that a batch from the replica on {@code nodeId} names. */
        long hashProbes(int nodeId, byte[] batch);

        /** Returns the nodes of which {@link #hashProbes} has covered a whole pass. */
        Set<Integer> getCompletedNodeIds();

        /** Checks a small part of the tables without a peer, and returns false if it is damaged. */
        boolean verifyNextPages();
    }

    public void setWindows(WindowAccess newWindows) {
        windows = newWindows;
    }

    /** Sets whether {@link #writeCommand} names keys.  */
    public void setWritesProbes(boolean isEnabled) {
        writesProbes = isEnabled;
    }

    public void setOwnNodeId(int nodeId) {
        ownNodeId = nodeId;
    }

    /** On a follower, returns the argument of the owner's {@link #addPeerProbes}. */
    public byte[] encodeProbes() {
        return Objects.requireNonNull(windows).encodeProbes();
    }

    /** Adds a follower's batch to the next command, because the owner cannot name a key that it has lost. */
    public void addPeerProbes(int nodeId, byte[] batch) {
        if (Objects.requireNonNull(windows).canHashProbes(batch)) {
            peerProbesByNodeId.put(nodeId, batch);
        }
    }

    public void clearPeerProbes() {
        peerProbesByNodeId.clear();
    }

    /** See {@link WindowAccess#verifyNextPages}. */
    public boolean verifyNextWindowPages() {
        return windows == null || windows.verifyNextPages();
    }

    /** Returns whether the samples since this instance was created cover all keys that some replica has. */
    public boolean hasSampledAllWindows() {
        return windows == null || !windows.getCompletedNodeIds().isEmpty();
    }

    /** Like {@link #hasSampledAllWindows()}, and they also cover those of the replica on each of {@code nodeIds}. */
    public boolean hasSampledAllWindows(Collection<Integer> nodeIds) {
        return hasSampledAllWindows()
                && (windows == null || windows.getCompletedNodeIds().containsAll(nodeIds));
    }

    public long getSampleCount() {
        return sampleCount;
    }

    /** Returns a hash of the records between the last two samples. Replicas with equal records have sent equal deltas. */
    public long getSampleRecordHash() {
        return sampleRecordHash;
    }

    /** Returns the offset of the last applied digest command, or 0. */
    public long getSampleOffset() {
        return sampleOffset;
    }

    public long getSampleValue() {
        return sampleValue;
    }

    /** Returns how many commands carried another sample than this replica's. Either side can be the wrong one. */
    public long getMismatchCount() {
        return mismatchCount;
    }

    /** Records that the current entry has a command that release 0.1.0 cannot have logged. */
    public void startHashing() {
        isStarted = true;
    }

    public void addRecords(byte[] array, int length) {
        recordChecksum.update(array, 0, length);
    }

    public void addInputs(byte[] array, int offset, int length) {
        inputChecksum.update(array, offset, length);
    }

    /** Mixes in the bytes that were added since the last call. Every replica must call it at the same offsets. */
    public void mixChecksums() {
        long checksums = recordChecksum.getValue() << Integer.SIZE | inputChecksum.getValue();
        if (recordChecksum.getValue() != 0) {
            intervalRecordHash = intervalRecordHash * MULTIPLIER + recordChecksum.getValue();
        }
        recordChecksum.reset();
        inputChecksum.reset();
        if (isStarted && checksums != 0) {
            mixValue(checksums);
        }
    }

    public long getValue() {
        return value;
    }

    /** Adds the present value to the next {@link #takeTrail}. Call it between every two entries. */
    public void extendTrail() {
        if (value != lastTrailValue && trail.getSize() < MAX_TRAIL_BYTES) {
            lastTrailValue = value;
            trail.writeLong(value);
        }
    }

    /** See {@link DigestTrail#hasAbsentPeer}. */
    public void setHasAbsentPeer(boolean isAbsent) {
        hasAbsentPeer = isAbsent;
    }

    /** Returns the values since the last call, or since the restored checkpoint. */
    public DigestTrail takeTrail() {
        extendTrail();
        byte[] values = trail.toByteArray();
        trail = new ByteWriter();
        return new DigestTrail(values, hasAbsentPeer);
    }

    public void mixValue(long input) {
        value = Long.rotateLeft(value, 29) * MULTIPLIER + input;
    }

    public void writeCommand(ByteWriter entry) {
        int prefixOffset = CommandType.DIGEST.beginCommand(entry);
        entry.writeVarLong(sampleOffset).writeLong(sampleValue);
        if (writesProbes && windows != null) {
            WindowAccess access = windows;
            peerProbesByNodeId.values().removeIf(batch -> !access.canHashProbes(batch));
            peerProbesByNodeId.forEach(
                    (nodeId, batch) -> entry.writeVarLong(nodeId).writeSizedBytes(batch));
            entry.writeVarLong(ownNodeId).writeSizedBytes(access.encodeProbes());
        }
        clearPeerProbes();
        SizePrefix.endContent(entry, prefixOffset);
    }

    /** Returns the offset of the sample in {@code command}, which the owner had applied when it proposed the command. */
    public long applyCommand(ByteReader command, long offset) {
        startHashing();
        mixChecksums();
        long ownerOffset = command.readVarLong();
        long ownerValue = command.readLong();
        // The offsets differ if another digest command was in flight when the owner proposed this one.
        if (ownerOffset == sampleOffset && ownerValue != sampleValue) {
            mismatchCount++;
        }
        while (command.hasRemaining() && windows != null) {
            mixValue(windows.hashProbes(command.readVarInt(), command.readSizedBytes()));
        }
        sampleCount++;
        sampleRecordHash = intervalRecordHash;
        intervalRecordHash = 0;
        sampleOffset = offset;
        sampleValue = value;
        return ownerOffset;
    }

    public void writeCheckpoint(ByteWriter metadata) {
        metadata.writeLong(value)
                .writeVarLong(sampleOffset)
                .writeLong(sampleValue)
                .writeBoolean(isStarted);
    }

    /** Reads this section, or skips it in a checkpoint of 0.1.0. */
    public void restoreCheckpoint(ByteReader metadata, boolean isV010Format) {
        long storedValue = metadata.readLong();
        long storedSampleOffset = metadata.readVarLong();
        long storedSampleValue = metadata.readLong();
        if (!isV010Format) {
            value = storedValue;
            sampleOffset = storedSampleOffset;
            sampleValue = storedSampleValue;
            isStarted = metadata.readBoolean();
        }
    }
}
