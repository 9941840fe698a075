package com.nivaro.velocity.processor;

import static com.nivaro.velocity.protocol.frame.FrameType.APPEND;
import static com.nivaro.velocity.protocol.frame.FrameType.BIND;
import static com.nivaro.velocity.protocol.frame.FrameType.DECIDE;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.apply.BackfillBatch;
import com.nivaro.velocity.processor.delta.DeltaBatchHeader;
import com.nivaro.velocity.processor.delta.DeltaRun;
import com.nivaro.velocity.processor.delta.Inbox;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.record.RecordCursor;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.processor.state.PartitionLineage;
import com.nivaro.velocity.processor.state.RestoreGuard;
import com.nivaro.velocity.processor.state.TimeSteps;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.BackupStep;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Freezes every command up to feature level 2: its bytes, its answers, and the records, window inputs, digest and checkpoint
 * metadata that follow from it. Release 0.3.0 wrote {@code command-bytes.txt}, and no line of it may change.
 */
class CommandBytesTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final int MAX_LITERAL_BYTES = 1024;
    private static final String TEMPLATE = """
            streams:
              charges:
                retention: 10d
                fields: {card: string, merchant: string, amount: int}
                mutable_fields:
                  refunded: {type: int, default: 0}
                primary_key: card
                state:
                  last_id: {type: string, default: none}
                aggregates:
                  merchant:
                    count_5m: {function: count, window: 5m}
                  card:
                    spend: {function: sum, field: amount, window: 5m}
                    refunds: {function: sum, field: refunded, window: 1h}
                    %s
                decisions:
                  authorize:
                    target: append
                    parameters: {limit: {type: int, default: 500}}
                    require: [{condition: "aggregates.spend + event.amount <= params.limit", reason: over_limit}]
                    update: {last_id: "event.id"}
                  refund:
                    target: event
                    parameters: {amount: {type: int, default: 7}}
                    require: [{condition: "params.amount <= event.amount - event.refunded", reason: exceeds}]
                    update: {refunded: "event.refunded + params.amount"}
                  reset:
                    target: key
                    update: {last_id: "''"}
            """;
    private static final Schema SCHEMA = Schema.parse(TEMPLATE.formatted(""), "s.yaml");
    private static final Schema EXTENDED_SCHEMA = SCHEMA.parseSuccessor(
            new SchemaSource(TEMPLATE.formatted("count_1d: {function: count, window: 1d}"), true), "s.yaml");

    private final Requests requests = new Requests(SCHEMA, 0);
    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);
    private final PartitionState state = replica.getState();
    private final List<String> lines = new ArrayList<>();
    private final List<byte[]> entries = new ArrayList<>();
    private final Set<Integer> loggedCodes = new TreeSet<>();
    private long time = NOW;

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void keepsTheBytesAndEffectsOfEveryCommandOfFeatureLevel2() throws IOException {
        logCommandsOfRelease010();
        logRequests();
        addRecordLines();
        logDeltaCommands();
        logSchemaChange();
        logTimeCommands();
        logTimelineCommands();
        addCheckpointLines("checkpoint", state);
        for (BackupStep step : BackupStep.values()) {
            replayBackup(step);
        }

        assertThat(loggedCodes)
                .containsExactly(
                        1, 2, 3, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 20, 21, 22, 30, 31, 32, 33, 34, 35, 40, 41, 42,
                        43, 44, 45, 46, 47, 48, 50, 51, 60, 61, 70);
        assertThat(lines).isEqualTo(Files.readAllLines(Path.of("src/test/resources/command-bytes.txt")));
    }

    private void logCommandsOfRelease010() {
        logEntry("0.1.0 append", entry -> V010Commands.writeAppend(encodeAppend("old1", "c0", 60), entry));
        logEntry("0.1.0 delivery", this::writeDeliveryOfRelease010);
        logEntry("0.1.0 guarded appends", entry -> {
            V010Commands.writeAppend(encodeGuardedAppend("old2", "c8", 60), entry);
            V010Commands.writeAppend(encodeGuardedAppend("old3", "c0", 600), entry);
        });
        logEntry("0.1.0 decision", entry -> {
            int codeOffset = entry.getSize();
            writeRequest(DECIDE, requests.encodeDecision("refund", "old", "c0", "old1", Map.of()), entry);
            entry.getArray()[codeOffset] = 30;
        });
        logEntry("0.1.0 digest", entry -> V010Commands.writeDigest(1, 2, entry));
        logEntry("digest", state::writeDigestCommand);
        logEntry("fork", entry -> writeFork(CommandType.FORK, 1, entry));
        logEntry("activation", EvaluationRules::writeActivation);
    }

    private void writeDeliveryOfRelease010(ByteWriter entry) {
        byte[] batch = encodeDeltaBatch();
        ByteReader reader = new ByteReader(batch);
        DeltaBatchHeader.read(reader);
        int deltaBytes = new DeltaRun().read(reader).getDeltaBytes();
        // Version, source, destination, schema version, previous and first sequence number, count and offset.
        ByteWriter body = new ByteWriter().writeBytes(new byte[] {2, 0, 0, 1, 0, 1, 1, 1});
        body.writeBytes(batch, batch.length - deltaBytes, deltaBytes);
        entry.writeByte(8).writeSizedBytes(body.toByteArray());
    }

    private void logRequests() {
        byte[] excludingAppend = encodeAppend("e3", "c1", 5);
        // The flags follow the stream id; 2 is exclude_current.
        excludingAppend[1] |= 2;
        List<byte[]> appends = List.of(
                encodeAppend("e1", "c1", 60),
                encodeGuardedAppend("e2", "c1", 70),
                excludingAppend,
                encodeGuardedAppend("declined", "c1", 600));
        List<byte[]> decisions = List.of(
                requests.encodeDecision("refund", "k1", "c1", "e1", Map.of()),
                requests.encodeDecision("refund", "k2", "c1", "absent", Map.of("amount", 1)),
                requests.encodeDecision("reset", "k3", "c1", null, Map.of()));
        for (String attempt : List.of("first", "retried")) {
            appends.forEach(body -> logRequest(attempt + " append", APPEND, body));
            for (byte[] body : decisions) {
                logRequest(attempt + " binding", BIND, body);
                logRequest(attempt + " decision", DECIDE, body);
            }
        }
        Map<String, ?> fields = Map.of("merchant", "m", "amount", 1);
        logRequest("later conflict", APPEND, requests.encodeAppend("e1", "c1", NOW + 50, fields));
        logRequest("earlier conflict", APPEND, requests.encodeAppend("e1", "c1", NOW - 50, fields));
        logRequest("fence", FrameType.FENCE_DECISIONS, new byte[0]);
    }

    private void logDeltaCommands() {
        logEntry("delivery", entry -> state.writeDeliverCommand(new ByteReader(encodeDeltaBatch()), entry));
        logEntry("reflected offsets", entry -> state.getInbox().writeReflectedOffsetsCommand(Map.of(0, 99L), entry));
        logEntry("trim", entry -> state.writeTrimCommand(new long[] {state.getDeliveredSequence(0)}, entry));
        logEntry("many appends", entry -> {
            for (int index = 0; index < 3000; index++) {
                Map<String, ?> fields = Map.of("merchant", "merchant-with-a-long-name-" + index % 97, "amount", index);
                writeRequest(APPEND, requests.encodeAppend("b" + index, "c" + index % 7, NOW - index, fields), entry);
            }
        });
        // The digest of this many window inputs depends on the steps at which the applier's groups end.
        logEntry("skip and large delivery", entry -> {
            writeRequest(APPEND, encodeAppend("before", "c2", 1), entry);
            state.writeSkipCommand(0, state.getDeliveredSequence(0) + 2, entry);
            state.writeDeliverCommand(new ByteReader(encodeDeltaBatch()), entry);
            writeRequest(APPEND, encodeAppend("after", "c2", 1), entry);
            state.writeDigestCommand(entry);
        });
        logEntry("inexact", Inbox::writeInexactCommand);
    }

    private void logSchemaChange() {
        logEntry("schema", entry -> {
            writeRequest(APPEND, encodeAppend("e4", "c3", 1), entry);
            state.writeSchemaCommand(EXTENDED_SCHEMA, entry);
        });
        replica.takeCheckpoint();
        BackfillBatch batch = Objects.requireNonNull(state.findBackfillBatch());
        replica.scanRecords(batch);
        logEntry("backfill", entry -> replica.writeCommand(batch, time, entry));
        logRequest("append after the change", APPEND, encodeGuardedAppend("e5", "c9", 1));
    }

    private void logTimeCommands() {
        logEntry("uncertain time", entry -> {
            writeEmptyCommand(CommandType.UNCERTAIN_TIME, entry);
            writeRequest(APPEND, encodeAppend("e6", "c9", 1), entry);
        });
        for (long stepTime : new long[] {NOW + 60_000, NOW + 1000}) {
            logEntry("time step", entry -> {
                TimeSteps.writeLagCommand(stepTime - NOW, stepTime, stepTime < time, entry);
                state.writeTimeStepCommand(stepTime, entry);
            });
            time = stepTime;
        }
    }

    private void logTimelineCommands() {
        logEntry("step down", state::writeStepDownCommand);
        logEntry("timeline", entry -> writeFork(CommandType.START_TIMELINE, 2, entry));
        logEntry("restore", entry -> {
            writeEmptyCommand(CommandType.OMITTED, entry);
            RestoreGuard.writeRestoreCommand(NOW - 1000, entry);
            writeFork(CommandType.FORK_CLUSTER, 3, entry);
        });
        logRequest("acceptance", FrameType.ACCEPT_RESTORE, new byte[0]);
        logRequest("history", FrameType.MARK_HISTORY, new byte[0]);
        logRequest("late append", APPEND, encodeGuardedAppend("e7", "c9", 1));
        logEntry("digest", state::writeDigestCommand);
    }

    /** Replays all entries as a backup that recorded them after {@code completedStep}. */
    private void replayBackup(BackupStep completedStep) {
        BackupEntries backup = new BackupEntries();
        for (int index = 0; index < entries.size(); index++) {
            backup.addEntry(completedStep, index + 1, TestReplica.EPOCH, entries.get(index), 1);
        }
        try (PartitionState restored = new PartitionState(SCHEMA, 0, 1, 1, null)) {
            BackupEntries.Replay replay = new BackupEntries.Replay(restored, 0);
            backup.listChunks().forEach(replay::replayChunk);
            addCheckpointLines("backup after " + completedStep, restored);
        }
    }

    private void logRequest(String name, FrameType type, byte[] body) {
        logEntry(name, entry -> writeRequest(type, body, entry));
    }

    private void logEntry(String name, Consumer<ByteWriter> commandWriter) {
        ByteWriter entry = TestReplica.beginEntry(++time);
        int headerBytes = entry.getSize();
        commandWriter.accept(entry);
        byte[] commands = Arrays.copyOfRange(entry.getArray(), headerBytes, entry.getSize());
        for (ByteReader reader = new ByteReader(commands); reader.hasRemaining(); reader.readSizedBytes()) {
            loggedCodes.add(reader.readByte());
        }
        entries.add(entry.toByteArray());
        addLine(name, commands);
        ByteWriter answers = new ByteWriter();
        for (TestReplica.Result result : replica.applyAsOwner(entry)) {
            VelocityException refusal = result.refusal();
            answers.writeSizedBytes(result.answer())
                    .writeByte(refusal == null ? 0 : refusal.getCode().getWireCode());
        }
        addLine("  answers", answers.toByteArray());
        ByteWriter progress = new ByteWriter().writeVarLong(state.getOffset());
        state.getDigest().writeCheckpoint(progress);
        addLine("  offset and digest", progress.toByteArray());
    }

    private void addRecordLines() {
        CheckpointCut cut = replica.beginCheckpoint();
        for (RecordCursor cursor = cut.records().openCursor(); cursor.moveToNext(); ) {
            addLine("record " + HexFormat.of().formatHex(cursor.copyKey()), cursor.copyValue());
        }
        cut.windowChunks().forEach(chunk -> addLine("window chunk", chunk));
        addLine("metadata", cut.encodeMetadata());
        replica.advanceCheckpoint();
    }

    private void addCheckpointLines(String name, PartitionState source) {
        CheckpointCut cut = source.beginCheckpoint();
        ByteWriter records = new ByteWriter();
        for (RecordCursor cursor = cut.records().openCursor(); cursor.moveToNext(); ) {
            records.writeSizedBytes(cursor.copyKey()).writeSizedBytes(cursor.copyValue());
        }
        addLine(name + ", records", records.toByteArray());
        cut.windowChunks().forEach(chunk -> addLine(name + ", window chunk", chunk));
        addLine(name + ", metadata", cut.encodeMetadata());
    }

    private void addLine(String name, byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        lines.add(
                bytes.length <= MAX_LITERAL_BYTES
                        ? "%s: [%s]".formatted(name, HexFormat.of().formatHex(bytes))
                        : "%s: %s bytes with CRC32C %s"
                                .formatted(name, bytes.length, HexFormat.of().toHexDigits((int) checksum.getValue())));
    }

    private void writeRequest(FrameType type, byte[] body, ByteWriter entry) {
        replica.writeCommand(state.prepareWrite(type, new ByteReader(body)), time, entry);
    }

    private void writeFork(CommandType type, long id, ByteWriter entry) {
        PartitionLineage.writeForkCommand(type, new UUID(id, id), state.getOffset(), entry);
    }

    private static void writeEmptyCommand(CommandType type, ByteWriter entry) {
        type.writeCommand(new byte[0], 0, 0, entry);
    }

    private byte[] encodeDeltaBatch() {
        ByteWriter batch = new ByteWriter();
        state.writeDeltaBatch(0, state.getDeliveredSequence(0), Integer.MAX_VALUE, batch);
        return batch.toByteArray();
    }

    private byte[] encodeAppend(String id, String card, int amount) {
        return requests.encodeAppend(id, card, NOW - 5, Map.of("merchant", "m", "amount", amount));
    }

    private byte[] encodeGuardedAppend(String id, String card, int amount) {
        return requests.encodeGuardedAppend(
                id, card, NOW - 5, Map.of("merchant", "m", "amount", amount), "authorize", Map.of());
    }
}
