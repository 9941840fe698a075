package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.delta.Outbox;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the tombstones of a partition's own keys to all others as deltas, in the streams where a secondary key contains or returns the
 * primary key. A stream's first {@link CommandType#FORWARD_TOMBSTONES} starts that. Each later erasure is sent by its own
 * command, and the earlier ones, the <b>backlog</b>, by further {@code FORWARD_TOMBSTONES}.
 */
public final class TombstoneForwarding {
    public static final int NO_STREAM = -1;

    /** Bound the work of one command. */
    private static final int MAX_DELTAS_PER_COMMAND = 2048;

    private static final int MAX_VISITS_PER_COMMAND = 8192;

    /** The tombstones before {@code endIndex} have not been visited, and at most {@code remainingCount} more are sent. */
    private record Backlog(int endIndex, int remainingCount) {}

    private final int partition;
    private final int partitionCount;
    private final Map<Integer, Backlog> backlogByStreamId = new TreeMap<>();

    /** By destination, the number of the last delta that is a tombstone. It is empty before the first. */
    private List<Long> lastSequences = List.of();

    /** Is local to a replica. */
    private long appliedCount;

    private @Nullable Schema cachedSchema;
    private int[] forwardedStreamIds = {};

    TombstoneForwarding(int partition, int partitionCount) {
        this.partition = partition;
        this.partitionCount = partitionCount;
    }

    public static void writeCommand(int streamId, ByteWriter entry) {
        int prefixOffset = CommandType.FORWARD_TOMBSTONES.beginCommand(entry);
        SizePrefix.endContent(entry.writeVarLong(streamId), prefixOffset);
    }

    /** Returns whether every partition needs the tombstones of the stream, which {@code schema} may not have yet. */
    public boolean needsForwarding(Schema schema, int streamId) {
        return IntStream.of(listForwardedStreamIds(schema)).anyMatch(id -> id == streamId);
    }

    public long getAppliedCount() {
        return appliedCount;
    }

    public boolean hasStarted(int streamId) {
        return backlogByStreamId.containsKey(streamId);
    }

    /** Returns a stream that needs a further command, or {@link #NO_STREAM}. */
    public int findPendingStream(Schema schema, Tombstones tombstones) {
        if (!tombstones.isEmpty()) {
            for (int streamId : listForwardedStreamIds(schema)) {
                Backlog backlog = backlogByStreamId.get(streamId);
                if (backlog == null ? tombstones.countStream(streamId) > 0 : backlog.endIndex > 0) {
                    return streamId;
                }
            }
        }
        return NO_STREAM;
    }

    /** Returns whether another partition is not known to have committed a tombstone that has been sent. */
    public boolean hasUnconfirmedDeltas(Outbox outbox) {
        return IntStream.range(0, lastSequences.size())
                .anyMatch(destination -> outbox.getTrimmedSequence(destination) < lastSequences.get(destination));
    }

    /** Sends {@code tombstone} if its stream has started and its key belongs to this partition. */
    public void forwardTombstone(Tombstone tombstone, Outbox outbox, long offset) {
        if (hasStarted(tombstone.streamId()) && isOwn(tombstone)) {
            outbox.broadcastTombstone(offset, tombstone);
            lastSequences = outbox.listLastSequences();
        }
    }

    /**
     * Applies a {@link CommandType#FORWARD_TOMBSTONES}. A stream without such a secondary key may have had the limit of
     * erasures in each partition, and no partition could hold them all, so only the newest are sent. The others have no data
     * in a key that was added after them.
     */
    public void applyCommand(ByteReader command, Tombstones tombstones, Outbox outbox, long offset) {
        appliedCount++;
        int streamId = command.readVarInt();
        List<Tombstones.Entry> entries = tombstones.listEntries();
        Backlog backlog = backlogByStreamId.computeIfAbsent(
                streamId, _ -> new Backlog(entries.size(), Limits.MAX_FORWARDED_TOMBSTONE_COUNT / partitionCount));
        int endIndex = backlog.endIndex;
        int sentCount = 0;
        int maxSentCount = Math.min(backlog.remainingCount, Math.ceilDiv(MAX_DELTAS_PER_COMMAND, partitionCount));
        while (endIndex > Math.max(0, backlog.endIndex - MAX_VISITS_PER_COMMAND) && sentCount < maxSentCount) {
            Tombstone tombstone = entries.get(--endIndex).tombstone();
            if (tombstone.streamId() == streamId && isOwn(tombstone)) {
                outbox.broadcastTombstone(offset, tombstone);
                sentCount++;
            }
        }
        int remainingCount = backlog.remainingCount - sentCount;
        backlogByStreamId.put(streamId, new Backlog(remainingCount == 0 ? 0 : endIndex, remainingCount));
        lastSequences = sentCount == 0 ? lastSequences : outbox.listLastSequences();
    }

    private boolean isOwn(Tombstone tombstone) {
        return tombstone.findPartition(partitionCount) == partition;
    }

    void writeCheckpoint(ByteWriter section) {
        if (!backlogByStreamId.isEmpty()) {
            section.writeList(
                            List.copyOf(backlogByStreamId.entrySet()),
                            (stream, out) -> out.writeVarLong(stream.getKey())
                                    .writeVarLong(stream.getValue().endIndex)
                                    .writeVarLong(stream.getValue().remainingCount))
                    .writeList(lastSequences, (sequence, out) -> out.writeVarLong(sequence));
        }
    }

    void restoreCheckpoint(ByteReader section) {
        section.readList(in -> Map.entry(in.readVarInt(), new Backlog(in.readVarInt(), in.readVarInt())))
                .forEach(stream -> backlogByStreamId.put(stream.getKey(), stream.getValue()));
        lastSequences = section.readList(ByteReader::readCounter);
    }

    @SuppressWarnings("ReferenceEquality")
    private int[] listForwardedStreamIds(Schema schema) {
        if (schema != cachedSchema) {
            cachedSchema = schema;
            forwardedStreamIds = schema.getStreams().stream()
                    .filter(StreamDefinition::exposesPrimaryKeyElsewhere)
                    .mapToInt(StreamDefinition::id)
                    .toArray();
        }
        return forwardedStreamIds;
    }
}
