package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.protocol.FeedHistory;
import com.nivaro.velocity.protocol.LostOffsets;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The recent epochs of a partition: the offsets that were skipped after each, and its number of outcomes. It is empty
 * until a {@link CommandType#RECORD_EPOCHS}. See {@code journal/design/epoch-history.md}.
 */
public final class RecentEpochs {
    /** Epochs that ended with a restart or accepted data loss have their own limit, so no election evicts them. */
    static final int MAX_EPOCHS_PER_KIND = 16;

    /** Oldest first. An offset outside their gaps counts as kept, so an eviction refuses no token. */
    private final List<EndedEpoch> endedEpochs = new ArrayList<>();

    private boolean isRecording;

    /** Of the current epoch; 0 if that began before the recording. */
    private long firstOffset;

    /** {@code outcomeCounts} lacks the streams that were added later. */
    private record EndedEpoch(
            long firstOffset, long lastOffset, long nextOffset, long lastLogTime, List<Long> outcomeCounts) {
        boolean precedesRestart() {
            return Timelines.isRestartGap(lastOffset, nextOffset);
        }
    }

    public boolean isRecording() {
        return isRecording;
    }

    void startRecording() {
        isRecording = true;
    }

    /** Returns the offset that follows the newest gap, or 0. */
    public long getFirstOffset() {
        return firstOffset;
    }

    /** Ends the current epoch at {@code lastOffset}, and starts the next at {@code nextOffset}. */
    void endEpoch(long lastOffset, long nextOffset, long lastLogTime, List<Long> outcomeCounts) {
        addEpoch(new EndedEpoch(firstOffset, lastOffset, nextOffset, lastLogTime, outcomeCounts));
    }

    /** Widens the newest gap. The command at {@link #getFirstOffset} has moved to {@code nextOffset}. */
    void moveFirstOffset(long nextOffset) {
        EndedEpoch last = endedEpochs.removeLast();
        addEpoch(new EndedEpoch(last.firstOffset, last.lastOffset, nextOffset, last.lastLogTime, last.outcomeCounts));
    }

    boolean hasSkipped(long offset) {
        // Most tokens are of the current epoch, and end the loop at once.
        for (int index = endedEpochs.size() - 1; index >= 0 && offset < endedEpochs.get(index).nextOffset; index--) {
            if (offset > endedEpochs.get(index).lastOffset) {
                return true;
            }
        }
        return false;
    }

    /** Returns the log time before the last gap that starts below {@code lostOffset}, or 0. */
    public long getTimeBefore(long lostOffset) {
        return endedEpochs.reversed().stream()
                .filter(epoch -> epoch.lastOffset < lostOffset)
                .mapToLong(EndedEpoch::lastLogTime)
                .findFirst()
                .orElse(0);
    }

    /** Returns whether every restart that {@code older} does not know of is recorded, and has kept {@code olderOffset}. */
    boolean continuesFrom(RecentEpochs older, long olderOffset) {
        List<EndedEpoch> restarts =
                endedEpochs.stream().filter(EndedEpoch::precedesRestart).toList();
        boolean mayHaveEvictedOne =
                restarts.size() == MAX_EPOCHS_PER_KIND && !older.endedEpochs.contains(restarts.getFirst());
        return isRecording
                && older.isRecording
                && !mayHaveEvictedOne
                && restarts.stream()
                        .allMatch(epoch -> epoch.lastOffset >= olderOffset || older.endedEpochs.contains(epoch));
    }

    Stream<LostOffsets.Range> streamGaps() {
        return endedEpochs.stream().map(epoch -> new LostOffsets.Range(epoch.lastOffset, epoch.nextOffset));
    }

    /** Lists the epochs of a partition that is at {@code offset}, and has {@code outcomeCount} outcomes of the stream. */
    public List<FeedHistory.Epoch> listEpochs(int streamId, long offset, long outcomeCount) {
        List<FeedHistory.Epoch> epochs = new ArrayList<>();
        for (EndedEpoch epoch : endedEpochs) {
            long endCount = OutcomeCounts.getCount(epoch.outcomeCounts, streamId);
            epochs.add(new FeedHistory.Epoch(epoch.firstOffset, epoch.lastOffset, epoch.nextOffset, endCount));
        }
        epochs.add(new FeedHistory.Epoch(firstOffset, offset, offset + 1, outcomeCount));
        return epochs;
    }

    void writeCheckpoint(ByteWriter metadata) {
        metadata.writeList(endedEpochs, (epoch, out) -> {
            out.writeVarLong(epoch.firstOffset).writeVarLong(epoch.lastOffset).writeVarLong(epoch.nextOffset);
            OutcomeCounts.write(epoch.outcomeCounts, out.writeVarLong(epoch.lastLogTime));
        });
    }

    void restoreCheckpoint(ByteReader metadata) {
        isRecording = true;
        metadata.readList(in -> new EndedEpoch(
                        in.readCounter(), in.readCounter(), in.readCounter(), in.readCounter(), OutcomeCounts.read(in)))
                .forEach(this::addEpoch);
    }

    private void addEpoch(EndedEpoch epoch) {
        endedEpochs.add(epoch);
        firstOffset = epoch.nextOffset;
        List<EndedEpoch> sameKind = endedEpochs.stream()
                .filter(other -> other.precedesRestart() == epoch.precedesRestart())
                .toList();
        if (sameKind.size() > MAX_EPOCHS_PER_KIND) {
            endedEpochs.remove(sameKind.getFirst());
        }
    }
}
