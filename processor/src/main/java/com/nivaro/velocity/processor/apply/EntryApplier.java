package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.aggregate.WindowInputLog;
import com.nivaro.velocity.processor.aggregate.WindowOperation;
import com.nivaro.velocity.processor.delta.DeltaRun;
import com.nivaro.velocity.processor.delta.Inbox;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.processor.window.WindowStore;
import com.nivaro.velocity.protocol.codec.ByteReader;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applies log entries and window chunks in groups of steps, so that their cache misses overlap. The first pass over a
 * group decodes the keys and announces them for prefetching, and the second applies the steps in order. A step is a
 * command or a single window input. Appends are applied here, and every other command by its {@link CommandHandler}.
 */
public final class EntryApplier {
    private static final int GROUP_SIZE = WindowStore.MAX_PREFETCH_COUNT;

    /** Consecutive inputs are recorded with one copy, up to this size plus one input. */
    private static final int MAX_RECORDED_BYTES = 64 * 1024;

    private final PartitionComponents components;
    private final PartitionWindows windows;
    private final StreamAppliers streams;
    private final Map<CommandType, CommandHandler> handlers;
    private final Scheduler scheduler = new Scheduler();
    private final Step[] steps = new Step[GROUP_SIZE];
    private final ByteReader entry = new ByteReader();
    private final ByteReader decoder = new ByteReader();
    private final ByteReader scheduledBody = new ByteReader();
    private final ByteReader appliedBody = new ByteReader();

    private int stepCount;
    private long epoch;
    private boolean keepsNextValues;

    public EntryApplier(
            PartitionComponents components, StreamAppliers streams, Map<CommandType, CommandHandler> handlers) {
        this.components = components;
        windows = components.windows();
        this.streams = streams;
        this.handlers = handlers;
        Arrays.setAll(steps, index -> new Step());
    }

    public void applyEntry(long entryEpoch, byte[] payload, int offset, @Nullable AnswerSink sink) {
        epoch = entryEpoch;
        entry.wrap(payload, offset, payload.length - offset);
        components.progress().advanceLogTime(entry.readLong());
        windows.setLogTime(components.progress().getLogTime());
        while (entry.hasRemaining()) {
            CommandType type = CommandType.read(entry);
            int length = entry.readVarInt();
            int start = entry.skipBytes(length);
            if (type == CommandType.APPEND || type == CommandType.GUARDED_APPEND) {
                Step step = addCommandStep(payload, type, start, start + length, sink);
                step.streamId = windows.decodePrimaryKey(decoder.wrap(payload, start, length), step.key);
                streams.getPrefetcher(step.streamId)
                        .announceKeys(payload, start, start + length, step.key, type == CommandType.GUARDED_APPEND);
            } else if (type != CommandType.KEEP_VALUES) {
                scheduler.scheduleCommand(type, scheduledBody.wrap(payload, start, length), sink);
            }
            keepsNextValues = type == CommandType.KEEP_VALUES;
        }
        applySteps(payload, sink);
        components.flushOutput();
        components.digest().mixChecksums();
        components.outbox().completeEntry(components.progress().getOffset());
    }

    /** Must follow {@link PartitionWindows#makeOffline}. */
    public void renewAppliers() {
        streams.followSchema();
    }

    /** Adds the inputs of a checkpoint, which are already part of the digest and of a stored chunk. */
    public void replayInputs(ByteReader storedInputs) {
        ByteReader inputs = windows.expandInputs(storedInputs);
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

    private Step addCommandStep(byte[] payload, CommandType type, int start, int end, @Nullable AnswerSink sink) {
        Step step = addStep(payload, sink);
        step.type = type;
        step.keepsValues = keepsNextValues;
        step.start = start;
        step.end = end;
        return step;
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
            if (type.takesOffset()) {
                advancePosition();
            }
            components.progress().setKeepsValues(step.keepsValues);
            if (type == CommandType.APPEND) {
                components.digest().startHashing();
                PlainAppends plain = step.keepsValues ? null : streams.findPlainAppends(step.streamId);
                if (plain == null || !plain.tryApplyAppend(payload, step.start, step.end, step.key, sink)) {
                    streams.getEventApplier(step.streamId).applyAppend(payload, step.start, step.end, step.key, sink);
                }
            } else if (type == CommandType.GUARDED_APPEND) {
                components.digest().startHashing();
                streams.getDecisionApplier(step.streamId)
                        .applyGuardedAppend(payload, step.start, step.end, step.key, sink);
            } else {
                getHandler(type).applyCommand(appliedBody.wrap(payload, step.start, step.end - step.start), sink);
            }
        }
        stepCount = 0;
    }

    private void advancePosition() {
        ApplyProgress progress = components.progress();
        long lastEpoch = progress.getEpoch();
        long lastOffset = progress.getOffset();
        progress.advancePosition(epoch, windows.getRules().isActive());
        if (epoch != lastEpoch) {
            components
                    .lineage()
                    .recordElection(lastOffset, progress.getOffset(), progress.getPreviousLogTime(), components.feed());
        }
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

    private CommandHandler getHandler(CommandType type) {
        return Objects.requireNonNull(handlers.get(type));
    }

    /** Runs the first pass of a handler, and holds its command meanwhile. */
    private final class Scheduler implements StepGroup {
        private CommandType type = CommandType.OMITTED;
        private int start;
        private int end;
        private @Nullable AnswerSink sink;

        void scheduleCommand(CommandType commandType, ByteReader body, @Nullable AnswerSink entrySink) {
            type = commandType;
            start = body.getOffset();
            end = start + body.getRemaining();
            sink = entrySink;
            getHandler(type).scheduleCommand(body, this);
        }

        @Override
        public void addCommand() {
            addCommandStep(entry.getArray(), type, start, end, sink);
        }

        @Override
        public void addRuns(DeltaRun.Decoder runDecoder, ByteReader body, long baseTime) {
            Inbox inbox = components.inbox();
            while (inbox.acceptRun(runDecoder, body, decoder)) {
                if (inbox.hasTombstones()) {
                    addTombstones();
                }
                while (decoder.hasRemaining()) {
                    Step step = addStep(body.getArray(), sink);
                    step.start = decoder.getOffset();
                    decodeInput(decoder, decoder.readVarInt(), baseTime, step);
                }
                if (inbox.needsLossCheck()) {
                    applySteps();
                    inbox.checkLoss(components.progress().getLogTime());
                }
            }
        }

        @Override
        public void applySteps() {
            EntryApplier.this.applySteps(entry.getArray(), sink);
        }

        /** The command takes its offset after its deltas, and a purge needs one that exceeds those of earlier commands. */
        private void addTombstones() {
            applySteps();
            ApplyProgress progress = components.progress();
            while (decoder.hasRemaining()) {
                components
                        .erasures()
                        .addTombstone(Inbox.readTombstone(decoder), progress.getOffset() + 1, progress.getLogTime());
            }
        }
    }

    /** A range of the payload: the body of a command, or a window input if {@code type} is null. */
    private static final class Step {
        final WindowOperation key = new WindowOperation();

        @Nullable
        CommandType type;

        boolean keepsValues;
        int streamId;
        int start;
        int end;
    }
}
