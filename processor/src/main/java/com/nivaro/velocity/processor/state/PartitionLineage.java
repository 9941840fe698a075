package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.LostOffsets;
import com.nivaro.velocity.protocol.PositionStatus;
import com.nivaro.velocity.protocol.Timeline;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/** The {@linkplain Timeline timelines} and recent epochs that lead to a partition's state. See {@code journal/design/lineage.md}. */
public final class PartitionLineage {
    /** Oldest first. Exactly one has the id {@link Timeline#CURRENT_CLUSTER}. */
    private List<Fork> forks = List.of(new Fork(Timeline.CURRENT_CLUSTER, 0, List.of()));

    /** By the id of each timeline that a {@link CommandType#START_TIMELINE} has started. */
    private final Map<UUID, Long> firstOffsets = new HashMap<>();

    private final RecentEpochs epochs = new RecentEpochs();

    /** Is kept while {@link #epochs} are recorded. */
    private final CommittedOutcomes committedOutcomes = new CommittedOutcomes();

    /** Of the last {@link CommandType#ACCEPT_RESTORE} since the epochs are recorded. */
    private long acceptedOffset;

    /** Of the last {@link CommandType#STEP_DOWN}. The counts are empty if there was none. */
    private long stepDownOffset;

    private List<Long> committedCounts = List.of();

    /** The start of a timeline. {@code outcomeCounts} lacks the streams that were added later. */
    private record Fork(UUID id, long keptOffset, List<Long> outcomeCounts) {
        long getOutcomeCount(int streamId) {
            return OutcomeCounts.getCount(outcomeCounts, streamId);
        }
    }

    public static void writeForkCommand(CommandType type, UUID id, long keptOffset, ByteWriter entry) {
        int prefixOffset = type.beginCommand(entry);
        SizePrefix.endContent(Timeline.writeId(id, entry).writeVarLong(keptOffset), prefixOffset);
    }

    public static void writeStepDownCommand(OutcomeFeed feed, ByteWriter entry) {
        int prefixOffset = CommandType.STEP_DOWN.beginCommand(entry);
        OutcomeCounts.write(feed.listCounts(), entry);
        SizePrefix.endContent(entry, prefixOffset);
    }

    public static void writeRecordingCommand(ByteWriter entry) {
        SizePrefix.endContent(entry, CommandType.RECORD_EPOCHS.beginCommand(entry));
    }

    public static void writeSkipCommand(long offsetCount, ByteWriter entry) {
        int prefixOffset = CommandType.SKIP_OFFSETS.beginCommand(entry);
        SizePrefix.endContent(entry.writeVarLong(offsetCount), prefixOffset);
    }

    public RecentEpochs getEpochs() {
        return epochs;
    }

    /** Applies {@link CommandType#RECORD_EPOCHS}. */
    public void startRecording(OutcomeFeed feed) {
        if (!epochs.isRecording()) {
            epochs.startRecording();
            committedOutcomes.confirmAll(feed.listCounts());
        }
    }

    /** Records that the command at {@code nextOffset} is of a later epoch than the one at {@code lastOffset}. */
    public void recordElection(long lastOffset, long nextOffset, long lastLogTime, OutcomeFeed feed) {
        if (epochs.isRecording()) {
            epochs.endEpoch(lastOffset, nextOffset, lastLogTime, feed.listCounts());
            if (!Timelines.isInEarlierTimeline(lastOffset, nextOffset)) {
                committedOutcomes.confirmAll(feed.listCounts());
            }
        }
    }

    /** Records a {@link CommandType#DIGEST} at {@code offset}, which names the one at {@code ownerOffset}. */
    public void recordDigest(long offset, long ownerOffset, OutcomeFeed feed) {
        if (epochs.isRecording()) {
            committedOutcomes.applyDigest(offset, ownerOffset, feed.listCounts());
        }
    }

    /** Returns whether a further digest command would prove more outcomes to be committed. */
    public boolean hasUnprovenOutcomes(OutcomeFeed feed) {
        return epochs.isRecording() && !feed.hasCounts(committedOutcomes.getCounts());
    }

    /** Makes the command that {@code progress} is at continue at {@code targetOffset}, if the timeline has room. */
    public void skipOffsets(ApplyProgress progress, long targetOffset, OutcomeFeed feed) {
        long offset = progress.getOffset();
        if (!Timelines.canSkip(offset, targetOffset)) {
            return;
        }
        if (offset == epochs.getFirstOffset()) {
            epochs.moveFirstOffset(targetOffset);
        } else {
            epochs.endEpoch(offset - 1, targetOffset, progress.getPreviousLogTime(), feed.listCounts());
        }
        progress.setOffset(targetOffset);
    }

    /** Applies {@link CommandType#STEP_DOWN} at {@code offset}. */
    public void applyStepDown(ByteReader command, long offset) {
        stepDownOffset = offset;
        committedCounts = OutcomeCounts.read(command);
    }

    public boolean hasStepDownAt(long offset) {
        return !committedCounts.isEmpty() && stepDownOffset == offset;
    }

    /**
     * Applies {@link CommandType#FORK}. A lost owner may have reused the numbers of the outcomes that its predecessor had
     * not committed, so cursors without epochs resume before those.
     */
    public void applyFork(ByteReader command, OutcomeFeed feed) {
        UUID id = Timeline.readId(command);
        long keptOffset = command.readVarLong();
        List<Long> provenCounts = epochs.isRecording() ? committedOutcomes.getCounts() : feed.listCounts();
        addFork(new Fork(id, keptOffset, hasStepDownAt(keptOffset) ? committedCounts : provenCounts));
        committedOutcomes.confirmAll(feed.listCounts());
    }

    /**
     * Applies {@link CommandType#START_TIMELINE} at {@code offset}, and returns the offset at which the timeline continues.
     * That is random, so that tokens differ from those of a lost timeline with the same number that no node remembers.
     */
    public long applyTimelineStart(ByteReader command, OutcomeFeed feed, long offset) {
        applyFork(command, feed);
        UUID id = forks.getLast().id;
        long firstOffset = Timelines.getBaseOffset(offset)
                + Math.floorMod(id.getLeastSignificantBits(), Timelines.MAX_START_OFFSET);
        firstOffsets.put(id, firstOffset);
        if (offset == epochs.getFirstOffset()) {
            epochs.moveFirstOffset(firstOffset);
        }
        return firstOffset;
    }

    /** Returns what the partition, which is at {@code offset}, is known to have skipped. */
    public LostOffsets getLostOffsets(long offset) {
        return new LostOffsets(Stream.concat(getAcceptedLosses(offset).ranges().stream(), epochs.streamGaps())
                .toList());
    }

    /** Returns whether {@link #getLostOffsets} of {@code currentOffset} contains {@code offset}. */
    public boolean hasLostOffset(long offset, long currentOffset) {
        return epochs.hasSkipped(offset) || getAcceptedLosses(currentOffset).contains(offset);
    }

    /** {@code currentOffset} must be at least every offset that this history has acknowledged. */
    public PositionStatus getPositionStatus(long offset, long currentOffset) {
        if (offset <= currentOffset && !hasLostOffset(offset, currentOffset)) {
            return PositionStatus.KEPT;
        }
        return offset <= acceptedOffset || getAcceptedLosses(currentOffset).contains(offset)
                ? PositionStatus.GIVEN_UP
                : PositionStatus.LOST;
    }

    /**
     * Returns true only if this history has every command of {@code older}, which was committed up to {@code olderOffset}.
     * Only a fork, or a restart from old disks, loses committed commands.
     */
    public boolean continuesFrom(PartitionLineage older, long olderOffset) {
        return forks.equals(older.forks) && epochs.continuesFrom(older.epochs, olderOffset);
    }

    /** Gives up whatever was lost before {@code offset}. */
    public void acceptLostOffsets(long offset) {
        acceptedOffset = epochs.isRecording() ? offset : 0;
    }

    /** Release 0.1.0 recorded no kept offsets. */
    private LostOffsets getAcceptedLosses(long offset) {
        if (Timelines.getBaseOffset(offset) == 0) {
            return LostOffsets.NONE;
        }
        List<LostOffsets.Range> ranges = new ArrayList<>();
        for (int index = 0; index < forks.size(); index++) {
            Fork fork = forks.get(index);
            long endOffset = index + 1 < forks.size() ? forks.get(index + 1).keptOffset : offset;
            long nextOffset = firstOffsets.getOrDefault(fork.id, Timelines.getBaseOffset(endOffset));
            if (nextOffset > fork.keptOffset) {
                ranges.add(new LostOffsets.Range(fork.keptOffset, nextOffset));
            }
        }
        return new LostOffsets(ranges);
    }

    boolean hasFirstOffsets() {
        return !firstOffsets.isEmpty();
    }

    void writeFirstOffsets(ByteWriter metadata) {
        forks.forEach(fork -> metadata.writeVarLong(firstOffsets.getOrDefault(fork.id, 0L)));
    }

    void restoreFirstOffsets(ByteReader metadata) {
        for (Fork fork : forks) {
            long firstOffset = metadata.readCounter();
            if (firstOffset > 0) {
                firstOffsets.put(fork.id, firstOffset);
            }
        }
    }

    /** Writes what {@link #applyStepDown} restores for a checkpoint at {@code offset}. */
    void writeStepDown(long offset, ByteWriter metadata) {
        OutcomeCounts.write(hasStepDownAt(offset) ? committedCounts : List.of(), metadata);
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

    void writeEpochs(ByteWriter section) {
        if (!epochs.isRecording()) {
            return;
        }
        epochs.writeCheckpoint(section);
        committedOutcomes.writeCheckpoint(section);
        section.writeVarLong(acceptedOffset);
    }

    void restoreEpochs(ByteReader section) {
        epochs.restoreCheckpoint(section);
        committedOutcomes.restoreCheckpoint(section);
        acceptedOffset = section.readCounter();
    }

    void writeCheckpoint(ByteWriter metadata) {
        metadata.writeList(
                forks,
                (fork, out) -> OutcomeCounts.write(
                        fork.outcomeCounts, Timeline.writeId(fork.id, out).writeVarLong(fork.keptOffset)));
    }

    void restoreCheckpoint(ByteReader metadata) {
        forks = metadata.readList(in -> new Fork(Timeline.readId(in), in.readVarLong(), OutcomeCounts.read(in)));
    }

    private void addFork(Fork fork) {
        forks = Stream.concat(forks.stream(), Stream.of(fork)).toList();
    }
}
