package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.apply.AnswerSink;
import com.nivaro.velocity.processor.apply.BackfillBatch;
import com.nivaro.velocity.processor.apply.EventReplay;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.record.RecordCursor;
import com.nivaro.velocity.processor.request.PreparedRead;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.processor.state.PartitionLineage;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One replica with an in-memory log and checkpoint storage, driven as the engine drives it. */
public final class TestReplica implements AutoCloseable {
    public static final long EPOCH = 3;

    /** The bytes of an answer, or a refusal. */
    record Result(byte[] answer, @Nullable VelocityException refusal) {
        ByteReader openAnswer() {
            if (refusal != null) {
                throw refusal;
            }
            return new ByteReader(answer);
        }
    }

    private record Segment(List<byte[]> chunks, long expiryTime) {}

    private final Schema schema;
    private final int partition;
    private final int partitionCount;
    private final Map<String, byte[]> storedRecords = new HashMap<>();
    private final StoredEvents storedEvents = new StoredEvents();
    private final List<Segment> segments = new ArrayList<>();
    private final List<byte[]> log = new ArrayList<>();
    private byte @Nullable [] metadata;
    private int checkpointIndex;
    private @Nullable CheckpointCut openCut;
    private int openCutIndex;
    private PartitionState state;

    public TestReplica(Schema schema, int partition, int partitionCount, long hashSeed) {
        this.schema = schema;
        this.partition = partition;
        this.partitionCount = partitionCount;
        state = new PartitionState(schema, partition, partitionCount, hashSeed, null);
    }

    public static ByteWriter beginEntry(long time) {
        return new ByteWriter().writeByte(0).writeLong(time);
    }

    public PartitionState getState() {
        return state;
    }

    /** Logs and applies one request; a refusal is thrown. */
    public ByteReader executeWrite(FrameType type, byte[] body, long time) {
        ByteWriter entry = beginEntry(time);
        writeCommand(state.prepareWrite(type, new ByteReader(body)), time, entry);
        List<Result> results = applyAsOwner(entry);
        assertThat(results).hasSize(1);
        return results.getFirst().openAnswer();
    }

    public void writeCommand(PreparedWrite write, long time, ByteWriter entry) {
        byte[][] stored = findRecords(write.getRecordKeys());
        PreparedWrite successor = write.findSuccessor(stored);
        if (successor != null) {
            writeCommand(successor, time, entry);
        } else {
            write.writeCommand(stored, time, entry);
        }
    }

    public ByteReader executeRead(FrameType type, byte[] body, long asOf) {
        PreparedRead read = state.prepareRead(type, new ByteReader(body));
        byte[][] stored = findRecords(read.getRecordKeys());
        VelocityException refusal = read.findRefusal(stored, asOf);
        if (refusal != null) {
            throw refusal;
        }
        ByteWriter answer = new ByteWriter();
        read.writeAnswer(stored, asOf, answer);
        return new ByteReader(answer.toByteArray());
    }

    List<Result> applyAsOwner(ByteWriter entry) {
        List<Result> results = new ArrayList<>();
        ByteWriter answer = new ByteWriter();
        applyEntry(entry, new AnswerSink() {
            @Override
            public ByteWriter beginAnswer() {
                answer.clear();
                return answer;
            }

            @Override
            public void endAnswer() {
                results.add(new Result(answer.toByteArray(), null));
            }

            @Override
            public void refuse(ErrorCode code, String message) {
                results.add(new Result(new byte[0], new VelocityException(code, message)));
            }
        });
        return results;
    }

    public void applyEntry(ByteWriter entry, @Nullable AnswerSink sink) {
        log.add(entry.toByteArray());
        try {
            state.applyEntry(EPOCH, log.getLast(), 1, sink);
        } catch (VelocityException | MalformedDataException exception) {
            throw new AssertionError("a logged command was refused at apply", exception);
        }
        requireEqualDigests();
    }

    CheckpointCut beginCheckpoint() {
        openCut = state.beginCheckpoint();
        openCutIndex = log.size();
        return openCut;
    }

    /** Begins a checkpoint, or completes the one that has begun. */
    public void advanceCheckpoint() {
        if (openCut == null) {
            beginCheckpoint();
            return;
        }
        CheckpointCut cut = openCut;
        for (RecordCursor cursor = cut.records().openCursor(); cursor.moveToNext(); ) {
            storedRecords.put(HexFormat.of().formatHex(cursor.copyKey()), cursor.copyValue());
            storedEvents.addRecord(cursor.copyKey(), cursor.copyValue());
        }
        segments.add(new Segment(List.copyOf(cut.windowChunks()), cut.windowExpiryTime()));
        segments.removeIf(segment -> cut.logTime() >= segment.expiryTime());
        storedEvents.deleteExpiredEvents(cut.recordExpiry());
        metadata = cut.encodeMetadata();
        checkpointIndex = openCutIndex;
        openCut = null;
        state.completeCheckpoint();
    }

    void scanRecords(RecordScan scan) {
        storedEvents.scanEvents(scan);
    }

    /** Checkpoints everything that has been applied. */
    void takeCheckpoint() {
        if (openCut != null) {
            advanceCheckpoint();
        }
        advanceCheckpoint();
        advanceCheckpoint();
    }

    /** Applies the first command of feature level 3, after which snapshots and probes name whole records. */
    public void activateThirdLevel(long time) {
        ByteWriter entry = beginEntry(time);
        PartitionLineage.writeRecordingCommand(entry);
        applyEntry(entry, null);
    }

    public void applySchema(Schema next, long time) {
        ByteWriter entry = beginEntry(time);
        state.writeSchemaCommand(next, entry);
        applyEntry(entry, null);
    }

    void applyWrite(PreparedWrite write, long time) {
        ByteWriter entry = beginEntry(time);
        writeCommand(write, time, entry);
        applyEntry(entry, null);
    }

    /** Runs all remaining steps of a backfill. */
    public void completeBackfill(long time) {
        takeCheckpoint();
        for (BackfillBatch batch = state.findBackfillBatch(); batch != null; batch = state.findBackfillBatch()) {
            scanRecords(batch);
            applyWrite(batch, time);
        }
    }

    /** Returns the size of the window chunks that a restart would replay. */
    public long getWindowChunkBytes() {
        return segments.stream()
                .flatMap(segment -> segment.chunks().stream())
                .mapToLong(chunk -> chunk.length)
                .sum();
    }

    /** Discards the memory, restores the last completed checkpoint and applies the log after it. */
    public void restartReplica(long hashSeed) {
        try (PartitionState previous = state;
                PartitionState copy = restoreState(hashSeed)) {
            openCut = null;
            state = restoreState(hashSeed);
            ByteWriter entry = beginEntry(previous.getLogTime());
            previous.writeDigestCommand(entry);
            copy.writeDigestCommand(entry);
            List.of(previous, copy).forEach(compared -> compared.applyEntry(EPOCH, entry.toByteArray(), 1, null));
            assertThat(copy.getDigest().getSampleValue())
                    .as("digest of the restored window entries")
                    .isEqualTo(previous.getDigest().getSampleValue());
        }
        requireEqualDigests();
    }

    private PartitionState restoreState(long hashSeed) {
        PartitionState restored = new PartitionState(schema, partition, partitionCount, hashSeed, metadata);
        for (EventReplay replay : restored.listEventReplays()) {
            scanRecords(replay);
            replay.completeReplay();
        }
        segments.forEach(segment -> segment.chunks().forEach(restored::replayWindowChunk));
        log.subList(checkpointIndex, log.size()).forEach(payload -> restored.applyEntry(EPOCH, payload, 1, null));
        return restored;
    }

    private void requireEqualDigests() {
        assertThat(state.getDigest().getMismatchCount())
                .as("digests that differ from the owner's")
                .isZero();
    }

    @Override
    public void close() {
        state.close();
    }

    private byte[][] findRecords(byte[][] keys) {
        byte[][] values = new byte[keys.length][];
        for (int index = 0; index < keys.length; index++) {
            byte[] recent = state.findRecentRecord(keys[index]);
            values[index] =
                    recent != null ? recent : storedRecords.get(HexFormat.of().formatHex(keys[index]));
        }
        return values;
    }
}
