package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.Timeline;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** The {@linkplain Timeline timelines} that lead to a partition's state. See {@code journal/lineage.md}. */
public final class PartitionLineage {
    /** Oldest first. Exactly one has the id {@link Timeline#CURRENT_CLUSTER}. */
    private List<Fork> forks = List.of(new Fork(Timeline.CURRENT_CLUSTER, 0, List.of()));

    /** The start of a timeline. {@code outcomeCounts} lacks the streams that were added later. */
    private record Fork(UUID id, long keptOffset, List<Long> outcomeCounts) {
        long getOutcomeCount(int streamId) {
            return streamId < outcomeCounts.size() ? outcomeCounts.get(streamId) : 0;
        }
    }

    public static void writeForkCommand(CommandType type, UUID id, long keptOffset, ByteWriter entry) {
        int prefixOffset = type.beginCommand(entry);
        SizePrefix.endContent(Timeline.writeId(id, entry).writeVarLong(keptOffset), prefixOffset);
    }

    /** Applies {@link CommandType#FORK}. */
    public void applyFork(ByteReader command, OutcomeFeed feed) {
        addFork(new Fork(Timeline.readId(command), command.readVarLong(), feed.listCounts()));
    }

    /** Applies {@link CommandType#FORK_CLUSTER}. */
    public void applyClusterFork(ByteReader command, OutcomeFeed feed) {
        UUID previousClusterId = Timeline.readId(command);
        forks = forks.stream()
                .map(fork -> fork.id.equals(Timeline.CURRENT_CLUSTER)
                        ? new Fork(previousClusterId, fork.keptOffset, fork.outcomeCounts)
                        : fork)
                .toList();
        addFork(new Fork(Timeline.CURRENT_CLUSTER, command.readVarLong(), feed.listCounts()));
    }

    /** Writes the timelines with their inherited offsets. */
    public void writeOffsets(ByteWriter answer) {
        answer.writeList(forks, (fork, out) -> new Timeline(fork.id, fork.keptOffset).write(out));
    }

    /** Writes the timelines with their inherited numbers of outcomes. */
    public void writeOutcomeCounts(int streamId, ByteWriter answer) {
        answer.writeList(forks, (fork, out) -> new Timeline(fork.id, fork.getOutcomeCount(streamId)).write(out));
    }

    /** Returns the highest number of outcomes that has meant the same prefix of the feed ever since this cluster began. */
    public long getMaxUnambiguousCount(int streamId) {
        return forks.stream()
                .dropWhile(fork -> !fork.id.equals(Timeline.CURRENT_CLUSTER))
                .skip(1)
                .mapToLong(fork -> fork.getOutcomeCount(streamId))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    void writeCheckpoint(ByteWriter metadata) {
        metadata.writeList(
                forks,
                (fork, out) -> Timeline.writeId(fork.id, out)
                        .writeVarLong(fork.keptOffset)
                        .writeList(fork.outcomeCounts, (count, _) -> out.writeVarLong(count)));
    }

    void restoreCheckpoint(ByteReader metadata) {
        forks = metadata.readList(
                in -> new Fork(Timeline.readId(in), in.readVarLong(), in.readList(ByteReader::readVarLong)));
    }

    private void addFork(Fork fork) {
        forks = Stream.concat(forks.stream(), Stream.of(fork)).toList();
    }
}
