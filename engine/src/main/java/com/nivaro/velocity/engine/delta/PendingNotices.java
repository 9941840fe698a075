package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.delta.Inbox;
import com.nivaro.velocity.processor.delta.KeyFingerprints;
import com.nivaro.velocity.processor.delta.RunEntry;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * The deltas that were announced to one replica and that it has not applied. A source's proof holds here once none is
 * left that was announced before it, and for one key once none of those can have that key. The size follows the deltas
 * in flight, not the number of sources. Notices are applied roughly in order, so they are removed from the front.
 */
public final class PendingNotices {
    // The fields of a notice. No proof or offset that was recorded before it needs its deltas.
    private static final int SOURCE = 0;
    private static final int LAST_SEQUENCE = 1;
    private static final int PRIOR_ROUND = 2;
    private static final int PRIOR_OFFSET = 3;

    /** A round that all sources had proven before this notice and all later ones. */
    private static final int COMMON_ROUND = 4;

    /** The start in the high half, and the end in the low half. */
    private static final int FINGERPRINT_RANGE = 5;

    private static final int FIELD_COUNT = 6;

    /** Beyond this many notices, and a few for each source, those of a source are merged. */
    private static final int MERGE_COUNT = 512;

    /** If a replica lags by more, all its reads wait for the later deltas. */
    private static final int MAX_FINGERPRINT_BYTES = 32 * 1024;

    private final SourceProofs proofs;
    private final Inbox inbox;
    private final ByteWriter fingerprints = new ByteWriter();
    private long[] notices = new long[32 * FIELD_COUNT];
    private int start;
    private int end;
    private long confirmedRound = Instants.NEVER;

    PendingNotices(SourceProofs proofs, PartitionState state) {
        this.proofs = proofs;
        inbox = state.getInbox();
    }

    /** Returns a recent round such that the deltas of everything acknowledged before its start are applied. */
    public long getConfirmedRound() {
        skipApplied();
        confirmedRound =
                Math.max(confirmedRound, start == end ? proofs.getCommonRound() : notices[start + COMMON_ROUND]);
        return confirmedRound;
    }

    /** Returns whether {@code round} is confirmed for the keys with {@code keyFingerprint}. */
    public boolean isConfirmed(long round, char keyFingerprint) {
        if (getConfirmedRound() >= round || proofs.getCommonRound() < round) {
            return confirmedRound >= round;
        }
        for (int notice = start; notice < end; notice += FIELD_COUNT) {
            if (notices[notice + PRIOR_ROUND] < round && matchesKey(notice, keyFingerprint) && isPending(notice)) {
                return false;
            }
        }
        return true;
    }

    /** Returns, by source, the last round that is confirmed for the keys with {@code keyFingerprint}. */
    public long[] listConfirmedRounds(char keyFingerprint) {
        long minimumRound = getConfirmedRound();
        long[] rounds = new long[proofs.getSourceCount()];
        Arrays.setAll(rounds, source -> Math.max(minimumRound, proofs.getProvenRound(source)));
        for (int notice = start; notice < end; notice += FIELD_COUNT) {
            if (isPending(notice) && matchesKey(notice, keyFingerprint)) {
                int source = (int) notices[notice + SOURCE];
                rounds[source] = Math.min(rounds[source], Math.max(minimumRound, notices[notice + PRIOR_ROUND]));
            }
        }
        return rounds;
    }

    /** Returns whether the deltas of the commands of {@code source} through {@code offset} are applied. */
    public boolean reflectsOffset(int source, long offset) {
        // Once the source has been heard, its notices are more recent than the logged offset.
        long deliveredOffset = proofs.getAnnouncedOffset(source) == 0
                ? inbox.getReflectedOffset(source)
                : inbox.getDeliveredOffset(source);
        // Only the source's summary tells how much of an earlier timeline was kept.
        if (deliveredOffset >= offset && offset >= Timelines.getBaseOffset(deliveredOffset)) {
            return true;
        }
        if (proofs.getAnnouncedOffset(source) < offset) {
            return false;
        }
        skipApplied();
        for (int notice = start; notice < end; notice += FIELD_COUNT) {
            if (notices[notice + SOURCE] == source && notices[notice + PRIOR_OFFSET] < offset && isPending(notice)) {
                return false;
            }
        }
        return true;
    }

    /** Returns, for the other partitions with no proof after {@code maxProvenRound}, the reflected offsets that the log lacks. */
    Map<Integer, Long> listUnloggedOffsets(int ownPartition, long maxProvenRound) {
        Map<Integer, Long> offsetsBySource = new TreeMap<>();
        for (int source = 0; source < proofs.getSourceCount(); source++) {
            long offset = proofs.getAnnouncedOffset(source);
            if (proofs.getProvenRound(source) <= maxProvenRound
                    && source != ownPartition
                    && offset > inbox.getReflectedOffset(source)
                    && reflectsOffset(source, offset)) {
                offsetsBySource.put(source, offset);
            }
        }
        return offsetsBySource;
    }

    /** Adds a notice before its announcement is recorded. All sources must have proven {@code commonRound}. */
    void addNotice(int source, RunEntry entry, long commonRound) {
        if (end == notices.length) {
            makeRoom();
        }
        notices[end + SOURCE] = source;
        notices[end + LAST_SEQUENCE] = entry.getLastSequence();
        notices[end + PRIOR_ROUND] = proofs.getProvenRound(source);
        notices[end + PRIOR_OFFSET] = proofs.getAnnouncedOffset(source);
        notices[end + COMMON_ROUND] = commonRound;
        int fingerprintsStart = fingerprints.getSize();
        if (fingerprintsStart + entry.getFingerprintBytes() <= MAX_FINGERPRINT_BYTES) {
            entry.writeFingerprints(fingerprints);
        }
        notices[end + FINGERPRINT_RANGE] = (long) fingerprintsStart << Integer.SIZE | fingerprints.getSize();
        end += FIELD_COUNT;
    }

    /** Forgets the notices of {@code source}, whose proofs the caller must then reset. */
    void removeSource(int source) {
        getConfirmedRound();
        for (int notice = start; notice < end; notice += FIELD_COUNT) {
            notices[notice + COMMON_ROUND] = Instants.NEVER;
            if (notices[notice + SOURCE] == source) {
                notices[notice + LAST_SEQUENCE] = 0;
            }
        }
    }

    /** Tells a new owner what it has to fetch. */
    void announceTo(DeltaReceiver receiver) {
        for (int notice = start; notice < end; notice += FIELD_COUNT) {
            receiver.recordNotice((int) notices[notice + SOURCE], notices[notice + LAST_SEQUENCE]);
        }
    }

    private boolean isPending(int notice) {
        return notices[notice + LAST_SEQUENCE] > inbox.getDeliveredSequence((int) notices[notice + SOURCE]);
    }

    private boolean matchesKey(int notice, char keyFingerprint) {
        long range = notices[notice + FINGERPRINT_RANGE];
        return KeyFingerprints.matchesAny(
                fingerprints.getArray(), (int) (range >>> Integer.SIZE), (int) range, keyFingerprint);
    }

    private void skipApplied() {
        while (start < end && !isPending(start)) {
            start += FIELD_COUNT;
        }
    }

    private void makeRoom() {
        removeApplied();
        if (end / FIELD_COUNT > MERGE_COUNT + 4 * proofs.getSourceCount()) {
            mergeNotices();
            removeApplied();
        }
        if (end > notices.length / 3) {
            notices = Arrays.copyOf(notices, 2 * notices.length);
        }
    }

    /** Moves the pending notices and their fingerprints to the front. */
    private void removeApplied() {
        int keptEnd = 0;
        int keptBytes = 0;
        for (int notice = start; notice < end; notice += FIELD_COUNT) {
            if (isPending(notice)) {
                System.arraycopy(notices, notice, notices, keptEnd, FIELD_COUNT);
                int offset = (int) (notices[notice + FINGERPRINT_RANGE] >>> Integer.SIZE);
                int length = (int) notices[notice + FINGERPRINT_RANGE] - offset;
                System.arraycopy(fingerprints.getArray(), offset, fingerprints.getArray(), keptBytes, length);
                notices[keptEnd + FINGERPRINT_RANGE] = (long) keptBytes << Integer.SIZE | (keptBytes + length);
                keptBytes += length;
                keptEnd += FIELD_COUNT;
            }
        }
        start = 0;
        end = keptEnd;
        fingerprints.truncate(keptBytes);
    }

    /** Keeps the first notice of each source, so that a replica that always lags still confirms some rounds. */
    private void mergeNotices() {
        BitSet seenSources = new BitSet();
        int[] secondBySource = new int[proofs.getSourceCount()];
        for (int notice = start; notice < end; notice += FIELD_COUNT) {
            int source = (int) notices[notice + SOURCE];
            int second = secondBySource[source];
            if (second > 0) {
                notices[second + LAST_SEQUENCE] =
                        Math.max(notices[second + LAST_SEQUENCE], notices[notice + LAST_SEQUENCE]);
                notices[second + FINGERPRINT_RANGE] = 0;
                notices[notice + LAST_SEQUENCE] = 0;
            } else if (seenSources.get(source)) {
                secondBySource[source] = notice;
            }
            seenSources.set(source);
        }
    }
}
