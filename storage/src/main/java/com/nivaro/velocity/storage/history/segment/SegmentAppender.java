package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.history.segment.row.RecordLayout;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Appends the records of one checkpoint. Closing it without a successful {@link #prepare} undoes the append. Confined to one thread. */
public final class SegmentAppender implements Closeable {
    /** Far above what a request can produce. It keeps a batch of rows within the spare addresses of a full segment. */
    private static final int MAX_RECORD_BYTES = 4 << 20;

    private final StateDraft draft;
    private final IndexEntrySink sink;
    private final long logTime;
    private final long logIndex;
    private final Consumer<@Nullable SegmentState> completion;
    private final List<SegmentWriter> writers = new ArrayList<>();
    private final ByteReader reader = new ByteReader();
    private @Nullable SegmentWriter lastWriter;
    private boolean isComplete;
    private boolean acceptsFirstVersions = true;
    private boolean endsAtCheckpoint = true;

    /** {@code completion} receives the prepared state, or null if the append has been abandoned. */
    SegmentAppender(
            StateDraft draft,
            IndexEntrySink sink,
            long logTime,
            long logIndex,
            Consumer<@Nullable SegmentState> completion) {
        this.draft = draft;
        this.sink = sink;
        this.logTime = logTime;
        this.logIndex = logIndex;
        this.completion = completion;
    }

    /**
     * Copies a record. Records come in the order of their puts, and include every version of an event: the first one is
     * recognized by a log offset above those of the stream's earlier events. A feed record has one version. It takes
     * almost no space if it directly follows its outcome or event, and then has the lifetime of that record.
     */
    public void addRecord(byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength)
            throws IOException {
        if (isComplete || keyLength + valueLength > MAX_RECORD_BYTES) {
            throw new IllegalStateException("cannot add keyLength=%s and valueLength=%s to an append with isComplete=%s"
                    .formatted(keyLength, valueLength, isComplete));
        }
        long fingerprint = sink.computeFingerprint(key, keyOffset, keyLength);
        long hash = draft.hasChecksums()
                ? Extent.hashRecord(key, keyOffset, keyLength, value, valueOffset, valueLength)
                : 0;
        int header = readKeyHeader(key, keyOffset, keyLength);
        int streamId = header >>> RecordLayout.KIND_BITS;
        int kind = header & RecordLayout.KIND_MASK;
        if (kind == RecordLayout.KIND_FEED
                && lastWriter != null
                && lastWriter.tryAddFeedRecord(
                        fingerprint, key, keyOffset, keyLength, value, valueOffset, valueLength)) {
            lastWriter.addHash(hash);
            return;
        }
        SegmentWriter writer = switch (kind) {
            case RecordLayout.KIND_EVENT -> getWriter(SegmentKind.EVENTS, streamId);
            case RecordLayout.KIND_ANSWER -> getWriter(SegmentKind.ANSWERS, streamId);
            case RecordLayout.KIND_STATE -> getWriter(SegmentKind.KEY_STATE, 0);
            case RecordLayout.KIND_OUTBOX -> getWriter(SegmentKind.OUTBOX, 0);
            default -> getWriter(SegmentKind.PERMANENT, 0);
        };
        writer.addRecord(fingerprint, acceptsFirstVersions, key, keyOffset, keyLength, value, valueOffset, valueLength);
        writer.addHash(hash);
        lastWriter = writer;
    }

    /**
     * Like {@link #addRecord}, for a record of a {@link SegmentTail}, whose key and value start {@code array}. A later version
     * stays before the first versions that follow it, so that repeated copies do not move it further from its put.
     */
    public void addCopiedRecord(boolean isFirstVersion, byte[] array, int keyLength, int valueLength)
            throws IOException {
        if (keyLength + valueLength > MAX_RECORD_BYTES) {
            throw new MalformedDataException(
                    "a record has keyLength=%s and valueLength=%s".formatted(keyLength, valueLength));
        }
        if (isFirstVersion && !acceptsFirstVersions && lastWriter != null) {
            lastWriter.writeRows();
        }
        acceptsFirstVersions = isFirstVersion;
        addRecord(array, 0, keyLength, array, keyLength, valueLength);
    }

    /** Declares that further records up to the log index of this append may follow in another. */
    public void markIncomplete() {
        endsAtCheckpoint = false;
    }

    /** Writes the remaining rows, syncs the files and their directory, and returns the state for the manifest. */
    public SegmentState prepare() throws IOException {
        if (isComplete) {
            throw new IllegalStateException("the append has been prepared or closed");
        }
        for (SegmentWriter writer : writers) {
            writer.writeRows();
            if (endsAtCheckpoint) {
                writer.markCheckpoint();
            }
        }
        SegmentState state = draft.finishFiles();
        isComplete = true;
        completion.accept(state);
        return state;
    }

    @Override
    public void close() throws IOException {
        if (!isComplete) {
            isComplete = true;
            completion.accept(null);
        }
        draft.close();
    }

    /** Returns -1, which has an unknown kind, if the key has no valid header. */
    private int readKeyHeader(byte[] key, int keyOffset, int keyLength) {
        if (keyLength > 0 && key[keyOffset] >= 0) {
            return key[keyOffset];
        }
        try {
            return reader.wrap(key, keyOffset, keyLength).readVarInt();
        } catch (MalformedDataException _) {
            return -1;
        }
    }

    private SegmentWriter getWriter(SegmentKind kind, int streamId) {
        if (lastWriter != null && lastWriter.hasClass(kind, streamId)) {
            return lastWriter;
        }
        for (int index = 0; index < writers.size(); index++) {
            if (writers.get(index).hasClass(kind, streamId)) {
                return writers.get(index);
            }
        }
        writers.add(new SegmentWriter(kind, streamId, draft, sink, logTime, logIndex));
        return writers.getLast();
    }
}
