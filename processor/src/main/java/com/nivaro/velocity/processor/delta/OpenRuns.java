package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Collects the deltas of the log entry being applied, and groups them into a numbered run for each destination. It
 * touches one cache line per destination, and otherwise only the start of three arrays.
 *
 * <p>A destination's deltas have indexes from 1 without gaps. A delta's sequence number is its index plus the base of
 * its {@linkplain Timelines timeline}, so the two are equal unless data loss has been accepted.
 */
final class OpenRuns {
    /** A spilled run is one record of the history store, which has at most 4 MiB, and a fetched one is one message. */
    static final int MAX_RUN_BYTES = 3 << 20;

    // The fields of a destination: its last sequence number, 0 or the end of its last run in runs, and its checksum.
    private static final int LAST_SEQUENCE = 0;
    private static final int RUN_END = 1;
    private static final int CHECKSUM = 2;
    private static final int DESTINATION_FIELDS = 4;

    // The fields of a delta.
    private static final int START = 0;
    private static final int LENGTH = 1;
    private static final int FINGERPRINT = 2;
    private static final int NEXT = 3;
    private static final int DELTA_FIELDS = 4;

    // The fields of a run.
    private static final int DESTINATION = 0;
    private static final int TYPE = 1;
    private static final int FIRST_DELTA = 2;
    private static final int LAST_DELTA = 3;
    private static final int COUNT = 4;
    private static final int BYTES = 5;
    private static final int OFFSET_INCREASE = 6;
    private static final int RUN_FIELDS = 7;

    private final long[] destinations;
    private final CRC32C runChecksum = new CRC32C();
    private final DeltaRun header = new DeltaRun();
    private final ByteWriter content = new ByteWriter();
    /** The deltas of the run that is being closed. */
    private final ByteWriter runContent = new ByteWriter();

    private int[] deltas = new int[8 * DELTA_FIELDS];
    private int[] runs = new int[8 * RUN_FIELDS];
    private int contentEnd;
    private int deltasEnd;
    private int runsEnd;
    private long firstSourceOffset;

    OpenRuns(int partition, int partitionCount) {
        destinations = new long[partitionCount * DESTINATION_FIELDS];
        header.source = partition;
    }

    long getLastSequence(int destination) {
        return destinations[destination * DESTINATION_FIELDS + LAST_SEQUENCE];
    }

    /** Returns the number of deltas that {@link #closeRuns} has not numbered yet. */
    int countOpenDeltas(int destination) {
        int count = 0;
        for (int run = 0; run < runsEnd; run += RUN_FIELDS) {
            count += runs[run + DESTINATION] == destination ? runs[run + COUNT] : 0;
        }
        return count;
    }

    void setLastSequence(int destination, long sequence) {
        destinations[destination * DESTINATION_FIELDS + LAST_SEQUENCE] = sequence;
    }

    int getChecksum(int destination) {
        return (int) destinations[destination * DESTINATION_FIELDS + CHECKSUM];
    }

    void setChecksum(int destination, int checksum) {
        destinations[destination * DESTINATION_FIELDS + CHECKSUM] = checksum;
    }

    ByteWriter getContent() {
        return content;
    }

    /** Adds the delta that has been appended to {@link #getContent} since the last call. */
    void endDelta(int destination, DeltaType type, char fingerprint, long sourceOffset) {
        int length = content.getSize() - contentEnd;
        int delta = deltasEnd;
        if (delta == 0) {
            firstSourceOffset = sourceOffset;
        } else if (delta == deltas.length) {
            deltas = Arrays.copyOf(deltas, 2 * delta);
        }
        deltasEnd += DELTA_FIELDS;
        deltas[delta + START] = contentEnd;
        deltas[delta + LENGTH] = length;
        deltas[delta + FINGERPRINT] = fingerprint;
        contentEnd = content.getSize();
        int run = (int) destinations[destination * DESTINATION_FIELDS + RUN_END] - RUN_FIELDS;
        if (run < 0 || runs[run + TYPE] != type.code) {
            run = addRun(destination, type, delta);
        } else if (runs[run + BYTES] + length > MAX_RUN_BYTES) {
            // The offset of a run states that all deltas through that command precede the run's end.
            runs[run + OFFSET_INCREASE] =
                    Math.min(runs[run + OFFSET_INCREASE], (int) (sourceOffset - 1 - firstSourceOffset));
            run = addRun(destination, type, delta);
        } else {
            deltas[runs[run + LAST_DELTA] + NEXT] = delta;
        }
        runs[run + LAST_DELTA] = delta;
        runs[run + COUNT]++;
        runs[run + BYTES] += length;
        runs[run + OFFSET_INCREASE] = (int) (sourceOffset - firstSourceOffset);
    }

    /** Numbers the deltas, writes a {@link RunEntry} for each run, and starts again with none. */
    void closeRuns(boolean hasChecksums, ByteWriter entries) {
        content.truncate(content.reserveBytes(ByteWriter.PADDING_BYTES));
        for (int run = 0; run < runsEnd; run += RUN_FIELDS) {
            int destination = runs[run + DESTINATION];
            header.type = DeltaType.fromCode(runs[run + TYPE]);
            header.deltaCount = runs[run + COUNT];
            header.sourceOffset = firstSourceOffset + runs[run + OFFSET_INCREASE];
            header.previousSequence = getLastSequence(destination);
            long previousIndex = header.previousSequence - Timelines.getSequenceBase(header.previousSequence);
            header.lastSequence = previousIndex + header.deltaCount + Timelines.getSequenceBase(header.sourceOffset);
            setLastSequence(destination, header.lastSequence);
            destinations[destination * DESTINATION_FIELDS + RUN_END] = 0;
            header.previousChecksum = getChecksum(destination);
            gatherDeltas(run);
            if (hasChecksums) {
                setChecksum(destination, computeChecksum(header.previousChecksum));
            }
            // A replica that has reached the offset of a run with a checksum must have that run.
            header.checksum = runs[run + OFFSET_INCREASE] < 0 ? DeltaRun.NO_CHECKSUM : getChecksum(destination);
            writeEntry(run, entries);
        }
        runsEnd = 0;
        deltasEnd = 0;
        contentEnd = 0;
        content.clear();
    }

    private void gatherDeltas(int run) {
        runContent.clear();
        int delta = runs[run + FIRST_DELTA];
        for (int index = 0; index < runs[run + COUNT]; index++, delta = deltas[delta + NEXT]) {
            runContent.writePaddedBytes(content.getArray(), deltas[delta + START], deltas[delta + LENGTH]);
        }
    }

    private int computeChecksum(int previousChecksum) {
        runChecksum.reset();
        runChecksum.update(runContent.getArray(), 0, runContent.getSize());
        int checksum = 31 * previousChecksum + (int) runChecksum.getValue();
        return checksum == DeltaRun.NO_CHECKSUM ? 1 : checksum;
    }

    private int addRun(int destination, DeltaType type, int firstDelta) {
        int run = runsEnd;
        if (run == runs.length) {
            runs = Arrays.copyOf(runs, 2 * run);
        }
        runsEnd += RUN_FIELDS;
        destinations[destination * DESTINATION_FIELDS + RUN_END] = runsEnd;
        runs[run + DESTINATION] = destination;
        runs[run + TYPE] = type.code;
        runs[run + FIRST_DELTA] = firstDelta;
        runs[run + COUNT] = 0;
        runs[run + BYTES] = 0;
        return run;
    }

    private void writeEntry(int run, ByteWriter entries) {
        int count = header.deltaCount;
        int fingerprintBytes = count <= Character.MAX_VALUE / Character.BYTES ? count * Character.BYTES : 0;
        int start = entries.reserveBytes(RunEntry.PREFIX_BYTES + fingerprintBytes);
        int end = header.writeHeader(entries)
                .writeVarLong(runs[run + BYTES])
                .writeBytes(runContent.getArray(), 0, runContent.getSize())
                .getSize();
        byte[] array = entries.getArray();
        int delta = runs[run + FIRST_DELTA];
        for (int offset = 0; offset < fingerprintBytes; offset += Character.BYTES, delta = deltas[delta + NEXT]) {
            KeyFingerprints.putFingerprint(
                    array, start + RunEntry.PREFIX_BYTES + offset, (char) deltas[delta + FINGERPRINT]);
        }
        RunEntry.putPrefix(array, start, end - start, runs[run + DESTINATION], fingerprintBytes, header.lastSequence);
    }
}
