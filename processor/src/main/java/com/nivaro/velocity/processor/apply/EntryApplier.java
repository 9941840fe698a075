package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.aggregate.WindowInputLog;
import com.nivaro.velocity.processor.aggregate.WindowOperation;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.delta.Inbox;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.request.PreparedAppend;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.processor.state.TimeSteps;
import com.nivaro.velocity.processor.window.WindowStore;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies log entries and window chunks in groups of steps, so that their cache misses overlap. The first pass over a
 * group decodes the keys and announces them for prefetching, and the second applies the steps in order. A step is a
 * command or a single window input.
 */
public final class EntryApplier {
    private static final int GROUP_SIZE = WindowStore.MAX_PREFETCH_COUNT;

    /** Consecutive inputs are recorded with one copy, up to this size plus one input. */
    private static final int MAX_RECORDED_BYTES = 64 * 1024;

    private final PartitionComponents components;
    private final PartitionWindows windows;
    private final SchemaApplier schemas;
    private final Step[] steps = new Step[GROUP_SIZE];
    private final ByteReader entry = new ByteReader();
    private final ByteReader decoder = new ByteReader();
    private final ByteReader runs = new ByteReader();
    private final ByteReader command = new ByteReader();

    private EventApplier[] eventsByStream = {};
    private DecisionApplier[] decisionsByStream = {};
    private int stepCount;
    private long epoch;

    public EntryApplier(PartitionComponents components) {
        this.components = components;
        windows = components.windows();
        schemas = new SchemaApplier(components);
        createStreamAppliers();
        Arrays.setAll(steps, index -> new Step());
    }

    public void applyEntry(long entryEpoch, byte[] payload, int offset, @Nullable AnswerSink sink) {
        epoch = entryEpoch;
        entry.wrap(payload, offset, payload.length - offset);
        long previousLogTime = components.progress().getLogTime();
        components.progress().advanceLogTime(entry.readLong());
        windows.setLogTime(components.progress().getLogTime());
        while (entry.hasRemaining()) {
            CommandType type = CommandType.read(entry);
            int length = entry.readVarInt();
            int start = entry.skipBytes(length);
            if (type == CommandType.ACTIVATE_RULES) {
                windows.getRules().activateRules(components.progress().getOffset(), previousLogTime);
                components.outbox().enableChecksums();
                continue;
            }
            if (type == CommandType.DELIVER_RUNS || type == CommandType.DELIVER) {
                decodeRuns(type, runs.wrap(payload, start, length), sink);
            } else if (type == CommandType.SKIP_DELTAS) {
                applySteps(payload, sink);
                components
                        .inbox()
                        .applySkipCommand(
                                decoder.wrap(payload, start, length),
                                components.progress().getLogTime());
            }
            Step step = addStep(payload, sink);
            step.type = type;
            step.start = start;
            step.end = start + length;
            if (type == CommandType.APPEND || type == CommandType.GUARDED_APPEND || type == CommandType.LEGACY_APPEND) {
                step.streamId = RecordKeys.readStreamId(decoder.wrap(payload, start, length));
                PackedText.skip(decoder);
                windows.decodeKey(windows.getWindowsIndex(step.streamId, 0), decoder, step.key);
            } else if (type == CommandType.SCHEMA) {
                // The keys of later steps must be decoded with the new version.
                applySteps(payload, sink);
            }
        }
        applySteps(payload, sink);
        flushOutput();
        components.digest().mixChecksums();
        components.outbox().completeEntry(components.progress().getOffset());
    }

    /** Adds the inputs of a checkpoint, which are already part of the digest and of a stored chunk. */
    public void replayInputs(ByteReader inputs) {
        long baseTime = 0;
        while (inputs.hasRemaining()) {
            while (stepCount < GROUP_SIZE && inputs.hasRemaining()) {
                int length = inputs.readVarInt();
                if (length == WindowInputLog.BASE_TIME_MARK) {
                    baseTime = inputs.readVarLong();
                } else {
                    decodeInput(inputs, length, baseTime, steps[stepCount++]);
                }
            }
            for (int index = 0; index < stepCount; index++) {
                windows.replayInput(
                        inputs.getArray(),
                        steps[index].end,
                        steps[index].key,
                        components.progress().getLogTime());
            }
            stepCount = 0;
        }
    }

    private void decodeRuns(CommandType type, ByteReader body, @Nullable AnswerSink sink) {
        Inbox inbox = components.inbox();
        long baseTime = type == CommandType.DELIVER_RUNS && body.hasRemaining() ? body.readVarLong() : 0;
        while (inbox.acceptRun(type, body, decoder)) {
            while (decoder.hasRemaining()) {
                Step step = addStep(body.getArray(), sink);
                step.start = decoder.getOffset();
                decodeInput(decoder, decoder.readVarInt(), baseTime, step);
            }
            if (inbox.needsLossCheck()) {
                applySteps(body.getArray(), sink);
                inbox.checkLoss(components.progress().getLogTime());
            }
        }
    }

    private Step addStep(byte[] payload, @Nullable AnswerSink sink) {
        if (stepCount == GROUP_SIZE) {
            applySteps(payload, sink);
        }
        return steps[stepCount++];
    }

    private void decodeInput(ByteReader inputs, int length, long baseTime, Step step) {
        step.type = null;
        step.key.baseTime = baseTime;
        step.end = inputs.getOffset() + length;
        windows.decodeInputKey(inputs, step.key);
        inputs.skipBytes(step.end - inputs.getOffset());
    }

    private void applySteps(byte[] payload, @Nullable AnswerSink sink) {
        int index = 0;
        while (index < stepCount) {
            Step step = steps[index];
            CommandType type = step.type;
            if (type == null) {
                index = applyInputs(payload, index);
                continue;
            }
            index++;
            if (type != CommandType.REFLECTED_OFFSETS) {
                components.progress().advancePosition(epoch, windows.getRules().isActive());
            }
            if (type == CommandType.APPEND) {
                components.digest().startHashing();
                eventsByStream[step.streamId].applyAppend(payload, step.start, step.end, step.key, false, sink);
            } else {
                applyOtherStep(payload, type, step, sink);
            }
        }
        stepCount = 0;
    }

    /** Applies and records the adjacent inputs from step {@code firstIndex}, and returns the index of the next step. */
    private int applyInputs(byte[] payload, int firstIndex) {
        long logTime = components.progress().getLogTime();
        int start = steps[firstIndex].start;
        int end = start;
        long expiryTime = 0;
        int index = firstIndex;
        for (; index < stepCount && end - start < MAX_RECORDED_BYTES; index++) {
            Step step = steps[index];
            if (step.type != null || step.start != end) {
                break;
            }
            end = step.end;
            expiryTime = Math.max(expiryTime, windows.applyInput(payload, end, step.key, logTime));
        }
        components
                .inputLog()
                .beginRelativeInputs(steps[firstIndex].key.baseTime, expiryTime, logTime)
                .writeBytes(payload, start, end - start);
        return index;
    }

    private void applyOtherStep(byte[] payload, CommandType type, Step step, @Nullable AnswerSink sink) {
        command.wrap(payload, step.start, step.end - step.start);
        switch (type) {
            case GUARDED_APPEND -> {
                components.digest().startHashing();
                decisionsByStream[step.streamId].applyGuardedAppend(payload, step.start, step.end, step.key, sink);
            }
            case LEGACY_APPEND ->
                eventsByStream[step.streamId].applyAppend(payload, step.start, step.end, step.key, true, sink);
            case LEGACY_GUARDED_APPEND -> {
                DecisionBody body = DecisionBody.decode(command.readSizedBytes());
                decisionsByStream[body.streamId()].applyLegacyGuardedAppend(body, command, sink);
            }
            default -> {
                byte[] outcome = applyCommand(type);
                if (sink != null) {
                    answerCommand(type, outcome, sink);
                }
            }
        }
    }

    private void flushOutput() {
        components.records().flushRecords();
        components.inputLog().flushInputs(components.progress().getLogTime());
    }

    private void createStreamAppliers() {
        List<StreamDefinition> streams = components.getSchema().getStreams();
        eventsByStream = streams.stream()
                .map(stream -> new EventApplier(stream, components))
                .toArray(EventApplier[]::new);
        decisionsByStream = streams.stream()
                .map(stream -> new DecisionApplier(stream, components, eventsByStream[stream.id()]))
                .toArray(DecisionApplier[]::new);
    }

    /** Returns the outcome record if the command is a decision. */
    private byte @Nullable [] applyCommand(CommandType type) {
        switch (type) {
            case BIND, RECORD_CONFLICT ->
                components.records().putRecord(command.readSizedBytes(), command.readBytes(command.getRemaining()));
            case DECIDE, LEGACY_DECIDE -> {
                DecisionBody body = DecisionBody.decode(command.readSizedBytes());
                return decisionsByStream[body.streamId()].applyDecision(
                        body, command, type == CommandType.LEGACY_DECIDE);
            }
            case GUARDED_DUPLICATE -> {
                return command.readSizedBytes();
            }
            case REPLAY_OUTCOME -> {
                return command.readBytes(command.getRemaining());
            }
            case TRIM -> components.outbox().applyTrimCommand(command);
            case DIGEST -> {
                flushOutput();
                if (windows.getRules().isActive()) {
                    components.digest().mixValue(components.outbox().hashChecksums());
                }
                long ownerOffset = components
                        .digest()
                        .applyCommand(command, components.progress().getOffset());
                components.stateUpdates().evictUpdates(ownerOffset);
            }
            case SCHEMA -> {
                schemas.applySchema(command);
                createStreamAppliers();
            }
            case BACKFILL -> schemas.applyBackfill(command);
            case TIME_STEP -> new TimeSteps(components).applyCommand(command);
            case HORIZON_LAG -> new TimeSteps(components).applyLagCommand(command);
            case UNCERTAIN_TIME -> components.progress().markTimeUncertain();
            case RESTORE -> components.restoreGuard().applyRestoreCommand(command);
            case FORK -> components.lineage().applyFork(command, components.feed());
            case START_TIMELINE -> {
                ApplyProgress progress = components.progress();
                progress.setOffset(
                        components.lineage().applyTimelineStart(command, components.feed(), progress.getOffset()));
                components.outbox().announceTimeline(progress.getOffset());
            }
            case STEP_DOWN ->
                components
                        .lineage()
                        .applyStepDown(command, components.progress().getOffset());
            case MARK_INEXACT ->
                components.inbox().applyInexactCommand(components.progress().getLogTime());
            case FENCE_DECISIONS -> components.progress().getFences().applyFence();
            case REFLECTED_OFFSETS -> components.inbox().applyReflectedOffsetsCommand(command);
            case FORK_CLUSTER -> {
                components.lineage().applyClusterFork(command, components.feed());
                components.inbox().clearReflectedOffsets();
            }
            case ACCEPT_RESTORE -> components.restoreGuard().applyAcceptCommand(command);
            case APPEND,
                    GUARDED_APPEND,
                    LEGACY_GUARDED_APPEND,
                    DELIVER,
                    DELIVER_RUNS,
                    SKIP_DELTAS,
                    LEGACY_APPEND,
                    LEGACY_DIGEST,
                    DUPLICATE,
                    REFUSE,
                    REPEAT_BINDING,
                    REPLAY_ANSWER,
                    OMITTED,
                    ACTIVATE_RULES,
                    MARK_HISTORY -> {}
        }
        return null;
    }

    private void answerCommand(CommandType type, byte @Nullable [] outcome, AnswerSink sink) {
        if (type == CommandType.REFUSE) {
            sink.refuse(ErrorCode.fromWireCode(command.readByte()), command.readString());
            return;
        }
        if (type == CommandType.RECORD_CONFLICT) {
            sink.refuse(ErrorCode.IDENTITY_CONFLICT, PreparedAppend.CONFLICT_MESSAGE);
            return;
        }
        ByteWriter answer = sink.beginAnswer();
        if (answer == null) {
            return;
        }
        if (outcome != null) {
            boolean isReplayed = type == CommandType.REPLAY_OUTCOME || type == CommandType.GUARDED_DUPLICATE;
            OutcomeRecord.writeOutcome(outcome, answer.writeBoolean(isReplayed));
        }
        switch (type) {
            case DUPLICATE, GUARDED_DUPLICATE ->
                eventsByStream[command.readVarInt()].writeDuplicateAnswer(command, answer);
            case REPLAY_ANSWER -> answer.writeBytes(command.getArray(), command.getOffset(), command.getRemaining());
            case BIND, REPEAT_BINDING -> {
                components.progress().writePosition(answer);
                answer.writeBoolean(type == CommandType.BIND);
            }
            case MARK_HISTORY -> {
                components.progress().writePosition(answer);
                components.lineage().writeOffsets(answer);
            }
            case ACCEPT_RESTORE -> answer.writeVarLong(components.restoreGuard().getLostSinceMillis());
            default -> {}
        }
        sink.endAnswer();
    }

    /** A range of the payload: the body of a command, or a window input if {@code type} is null. */
    private static final class Step {
        final WindowOperation key = new WindowOperation();

        @Nullable
        CommandType type;

        int streamId;
        int start;
        int end;
    }
}
