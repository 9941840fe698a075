package com.nivaro.velocity.engine.forwarding;

import com.nivaro.velocity.engine.write.EntryAnswers;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The log entries in which an owner has logged forwarded writes, until this replica applies or gives up on them. */
final class AwaitedEntries {
    static final String NO_RESULT = "this node forwarded the request to the owner, and has no result for it";

    private record Entry(long index, long epoch, long replyNanos, EntryAnswers answers) {}

    private final RaftReplica raft;

    /** In the order of their indexes. */
    private final ArrayDeque<Entry> entries = new ArrayDeque<>();

    AwaitedEntries(RaftReplica raft) {
        this.raft = raft;
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Replaces the entries from {@code index} on. */
    void addEntry(long index, long epoch, EntryAnswers answers, long nowNanos) {
        while (!entries.isEmpty() && entries.getLast().index() >= index) {
            entries.removeLast().answers().abandonRequests(NO_RESULT);
        }
        entries.add(new Entry(index, epoch, nowNanos, answers));
    }

    @Nullable
    EntryAnswers takeAnswers(long index, long epoch) {
        while (!entries.isEmpty() && entries.getFirst().index() <= index) {
            Entry entry = entries.remove();
            if (entry.index() == index && entry.epoch() == epoch) {
                return entry.answers();
            }
            entry.answers().abandonRequests(NO_RESULT);
        }
        return null;
    }

    /** Reports an unknown outcome for the entries that are superseded, or were announced by {@code cutoffNanos}. */
    void abandonEntries(long cutoffNanos) {
        Entry entry;
        while ((entry = entries.peek()) != null && (entry.replyNanos() <= cutoffNanos || isSuperseded(entry))) {
            entries.remove().answers().abandonRequests(NO_RESULT);
        }
    }

    private boolean isSuperseded(Entry entry) {
        return entry.index() <= raft.getAppliedIndex()
                || (entry.epoch() < raft.getEpoch()
                        && entry.epoch() < raft.getAppliedPoint().epoch());
    }
}
