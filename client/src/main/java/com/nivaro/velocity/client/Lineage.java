package com.nivaro.velocity.client;

import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.client.internal.call.FutureResults;
import com.nivaro.velocity.protocol.LostOffsets;
import com.nivaro.velocity.protocol.OpaqueText;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.Timeline;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The timelines of every partition, and its offset at {@code markHistory}. A writer that can send its input
 * again stores marks with its progress, and so finds out what a restore or an accepted data loss has kept.
 */
public final class Lineage {
    private final List<Partition> partitions;

    /** {@code timelines} count offsets. */
    record Partition(long offset, List<Timeline> timelines, LostOffsets lostOffsets) {
        boolean hasOffset(long earlierOffset) {
            return earlierOffset <= offset && !lostOffsets.contains(earlierOffset);
        }

        /** Two replicas that have restarted may have returned from snapshots, which no node can tell. */
        boolean hasRestartedSince(long earlierOffset) {
            return lostOffsets.ranges().stream()
                    .anyMatch(gap -> gap.keptOffset() >= earlierOffset
                            && Timelines.isRestartGap(gap.keptOffset(), gap.nextOffset()));
        }

        UUID findTimelineId(long earlierOffset) {
            int index = timelines.size() - 1;
            while (index > 0 && timelines.get(index).inheritedCount() >= earlierOffset) {
                index--;
            }
            return timelines.get(index).id();
        }
    }

    private record Mark(long timelinesHash, List<Long> offsets) {
        static Mark parse(String text) {
            return OpaqueText.HISTORY_MARK.decode(
                    text, reader -> new Mark(reader.readLong(), reader.readList(ByteReader::readVarLong)));
        }
    }

    Lineage(List<Partition> partitions) {
        this.partitions = partitions;
    }

    /** Returns an opaque, URL-safe name of this point in the cluster's history. */
    public String getMark() {
        List<Long> offsets = listOffsets();
        ByteWriter writer = OpaqueText.HISTORY_MARK.beginEncoding().writeLong(hashTimelines(offsets));
        return OpaqueText.HISTORY_MARK.endEncoding(
                writer.writeList(offsets, (offset, out) -> out.writeVarLong(offset)));
    }

    /**
     * Returns whether the history up to {@code earlierMark} is intact, so that the cluster holds every write that was
     * acknowledged before it. A malformed mark is an {@code INVALID_TOKEN}.
     */
    public boolean contains(String earlierMark) {
        Mark mark = Mark.parse(earlierMark);
        return mark.offsets.size() == partitions.size()
                && IntStream.range(0, partitions.size())
                        .allMatch(index -> partitions.get(index).hasOffset(mark.offsets.get(index)))
                && mark.timelinesHash == hashTimelines(mark.offsets);
    }

    /**
     * Returns whether any write before or after {@code earlierMark} may be lost, or the mark is of another cluster. That
     * includes every restart of two replicas of a partition since the mark.
     */
    public boolean hasForkedSince(String earlierMark) {
        Mark mark = Mark.parse(earlierMark);
        return !contains(earlierMark)
                || mark.timelinesHash != hashTimelines(listOffsets())
                || IntStream.range(0, partitions.size())
                        .anyMatch(index -> partitions.get(index).hasRestartedSince(mark.offsets.get(index)));
    }

    /** Returns whether the cluster has ever been restored or has accepted data loss. */
    public boolean hasForked() {
        return partitions.stream().anyMatch(partition -> partition.timelines.size() > 1);
    }

    private List<Long> listOffsets() {
        return partitions.stream().map(Partition::offset).toList();
    }

    private long hashTimelines(List<Long> offsets) {
        ByteWriter ids = new ByteWriter();
        for (int index = 0; index < partitions.size(); index++) {
            Timeline.writeId(partitions.get(index).findTimelineId(offsets.get(index)), ids);
        }
        return new ByteReader(Hashes.computeSha256(ids.toByteArray())).readLong();
    }

    /** Uses writes, because a read could precede the first command of a new timeline. */
    static CompletableFuture<Lineage> markHistory(Call call) {
        List<CompletableFuture<Partition>> answers = IntStream.range(
                        0, call.cluster().getLayout().getPartitionCount())
                .<CompletableFuture<Partition>>mapToObj(partition -> call.submitWrite(
                        FrameType.MARK_HISTORY,
                        partition,
                        new ByteWriter(0),
                        (answer, answerPartition, nodeId) -> new Partition(
                                Position.read(answer, answerPartition).offset(),
                                Timeline.readList(answer, call.cluster().getClusterId()),
                                answer.hasRemaining() ? LostOffsets.read(answer) : LostOffsets.NONE)))
                .toList();
        return FutureResults.whenAllDone(
                answers,
                () -> new Lineage(answers.stream().map(FutureResults::getResult).toList()));
    }
}
