package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.delta.Inbox;
import com.nivaro.velocity.processor.delta.KeyFingerprints;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The deltas that were announced to one replica and that it has not applied. A source's proof holds here once none is
 * left that was announced before it, and for one key once none of those can have that key. The size follows the deltas
 * in flight, not the number of sources.
 */
public final class PendingNotices {
    // The fields of a notice. No proof or offset that the source had announced before it needs its deltas.
    private static final int SOURCE = 0;
    private static final int LAST_SEQUENCE = 1;
    private static final int PRIOR_ROUND = 2;
    private static final int PRIOR_OFFSET = 3;
    private static final int FINGERPRINTS_START = 4;
    private static final int FINGERPRINTS_END = 5;
    private static final int FIELD_COUNT = 6;

    /** Beyond this many notices, and a few for each source, those of a source are merged. */
    private static final int MERGE_COUNT = 512;

    /** If a replica lags by more, all its reads wait for the later deltas. */
    private static final int MAX_FINGERPRINT_BYTES = 16 * 1024;

    private final SourceProofs proofs;
    private final PartitionState state;
    private final Inbox inbox;
    private final ByteWriter fingerprints = new ByteWriter();
    private long[] notices = new long[32 * FIELD_COUNT];
    private int end;

    /** The offset at which no notice was applied, or -1. */
    private long checkedOffset = -1;

    /** Of the notices, as of {@link #checkedOffset}. */
    private long lowestPriorRound;

    private long confirmedRound = Instants.NEVER;

    PendingNotices(SourceProofs proofs, PartitionState state) {
        this.proofs = proofs;
        this.state = state;
        inbox = state.getInbox();
    }

    /** Returns the last round such that the deltas of everything acknowledged before its start are applied. */
    public long getConfirmedRound() {
        removeApplied();
        confirmedRound = Math.max(confirmedRound, Math.min(proofs.getCommonRound(), lowestPriorRound));
        return confirmedRound;
    }

    /** Returns whether {@code round} is confirmed for the keys with {@code keyFingerprint}. */
    public boolean isConfirmed(long round, char keyFingerprint) {
        if (proofs.getCommonRound() < round) {
            return confirmedRound >= round;
        }
        removeApplied();
        for (int notice = 0; notice < end; notice += FIELD_COUNT) {
            if (notices[notice + PRIOR_ROUND] < round && matchesKey(notice, keyFingerprint)) {
                return confirmedRound >= round;
            }
        }
        return true;
    }

    /** Returns, by source, the last round that is confirmed for the keys with {@code keyFingerprint}. */
    public long[] listConfirmedRounds(char keyFingerprint) {
        long minimumRound = getConfirmedRound();
        long[] rounds = new long[proofs.getSourceCount()];
        Arrays.setAll(rounds, source -> Math.max(minimumRound, proofs.getProvenRound(source)));
        for (int notice = 0; notice < end; notice += FIELD_COUNT) {
            if (matchesKey(notice, keyFingerprint)) {
                int source = (int) notices[notice + SOURCE];
                rounds[source] = Math.min(rounds[source], Math.max(minimumRound, notices[notice + PRIOR_ROUND]));
            }
        }
        return rounds;
    }

    /** Returns whether the deltas of the commands of {@code source} through {@code offset} are applied. */
    public boolean reflectsOffset(int source, long offset) {
        if (inbox.getDeliveredOffset(source) >= offset) {
            return true;
        }
        if (proofs.getAnnouncedOffset(source) < offset) {
            return false;
        }
        removeApplied();
        for (int notice = 0; notice < end; notice += FIELD_COUNT) {
            if (notices[notice + SOURCE] == source && notices[notice + PRIOR_OFFSET] < offset) {
                return false;
            }
        }
        return true;
    }

    /** Adds a notice before its statement is recorded. Its key fingerprints are in a range of {@code array}. */
    void addNotice(int source, long lastSequence, byte[] array, int offset, int length) {
        if (end == notices.length) {
            makeRoom();
        }
        notices[end + SOURCE] = source;
        notices[end + LAST_SEQUENCE] = lastSequence;
        notices[end + PRIOR_ROUND] = proofs.getProvenRound(source);
        notices[end + PRIOR_OFFSET] = proofs.getAnnouncedOffset(source);
        notices[end + FINGERPRINTS_START] = fingerprints.getSize();
        if (fingerprints.getSize() + length <= MAX_FINGERPRINT_BYTES) {
            fingerprints.writeBytes(array, offset, length);
        }
        notices[end + FINGERPRINTS_END] = fingerprints.getSize();
        end += FIELD_COUNT;
        checkedOffset = -1;
    }

    /** Forgets the notices of {@code source}, whose proofs the caller must then reset. */
    void removeSource(int source) {
        getConfirmedRound();
        for (int notice = 0; notice < end; notice += FIELD_COUNT) {
            if (notices[notice + SOURCE] == source) {
                notices[notice + LAST_SEQUENCE] = 0;
                checkedOffset = -1;
            }
        }
    }

    /** Tells a new owner what it has to fetch. */
    void announceTo(DeltaReceiver receiver) {
        for (int notice = 0; notice < end; notice += FIELD_COUNT) {
            receiver.recordNotice((int) notices[notice + SOURCE], notices[notice + LAST_SEQUENCE]);
        }
    }

    private boolean matchesKey(int notice, char keyFingerprint) {
        int start = (int) notices[notice + FINGERPRINTS_START];
        return KeyFingerprints.matchesAny(
                fingerprints.getArray(), start, (int) notices[notice + FINGERPRINTS_END], keyFingerprint);
    }

    private void removeApplied() {
        if (checkedOffset == state.getOffset()) {
            return;
        }
        checkedOffset = state.getOffset();
        lowestPriorRound = Long.MAX_VALUE;
        int keptEnd = 0;
        for (int notice = 0; notice < end; notice += FIELD_COUNT) {
            if (notices[notice + LAST_SEQUENCE] > inbox.getDeliveredSequence((int) notices[notice + SOURCE])) {
                lowestPriorRound = Math.min(lowestPriorRound, notices[notice + PRIOR_ROUND]);
                for (int field = 0; field < FIELD_COUNT; field++) {
                    notices[keptEnd++] = notices[notice + field];
                }
            }
        }
        end = keptEnd;
        int unusedBytes = end == 0 ? fingerprints.getSize() : (int) notices[FINGERPRINTS_START];
        if (unusedBytes > fingerprints.getSize() / 2) {
            removeFirstFingerprints(unusedBytes);
        }
    }

    private void removeFirstFingerprints(int byteCount) {
        int keptBytes = fingerprints.getSize() - byteCount;
        System.arraycopy(fingerprints.getArray(), byteCount, fingerprints.getArray(), 0, keptBytes);
        fingerprints.truncate(keptBytes);
        for (int notice = 0; notice < end; notice += FIELD_COUNT) {
            notices[notice + FINGERPRINTS_START] -= byteCount;
            notices[notice + FINGERPRINTS_END] -= byteCount;
        }
    }

    private void makeRoom() {
        removeApplied();
        if (end / FIELD_COUNT > MERGE_COUNT + 4 * proofs.getSourceCount()) {
            mergeNotices();
        }
        if (end > notices.length / 2) {
            notices = Arrays.copyOf(notices, 2 * notices.length);
        }
    }

    /** Keeps the first notice of each source, so that a replica that always lags still confirms some rounds. */
    private void mergeNotices() {
        BitSet seenSources = new BitSet();
        int[] secondBySource = new int[proofs.getSourceCount()];
        for (int notice = 0; notice < end; notice += FIELD_COUNT) {
            int source = (int) notices[notice + SOURCE];
            int second = secondBySource[source];
            if (second > 0) {
                notices[second + LAST_SEQUENCE] =
                        Math.max(notices[second + LAST_SEQUENCE], notices[notice + LAST_SEQUENCE]);
                notices[second + FINGERPRINTS_END] = notices[second + FINGERPRINTS_START];
                notices[notice + LAST_SEQUENCE] = 0;
            } else if (seenSources.get(source)) {
                secondBySource[source] = notice;
            }
            seenSources.set(source);
        }
        checkedOffset = -1;
        removeApplied();
    }
}
