package com.nivaro.velocity.processor.command;

import static com.nivaro.velocity.processor.apply.CommandHandler.fromActivation;
import static com.nivaro.velocity.processor.apply.CommandHandler.fromEffect;
import static com.nivaro.velocity.processor.apply.CommandHandler.fromFirstPass;

import com.nivaro.velocity.processor.apply.CommandHandler;
import com.nivaro.velocity.processor.apply.HeldAnswers;
import com.nivaro.velocity.processor.apply.SchemaApplier;
import com.nivaro.velocity.processor.apply.StreamAppliers;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.legacy.V010Handlers;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.processor.state.TimeSteps;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Assigns each {@link CommandType} its handler. */
public final class CommandHandlers {
    private final PartitionComponents components;
    private final ApplyProgress progress;
    private final StreamAppliers streams;
    private final SchemaApplier schemas;
    private final RequestHandlers requests;
    private final DeltaHandlers deltas;
    private final TimelineHandlers timelines;
    private final ArchiveHandlers archive;
    private final V010Handlers v010;

    private CommandHandlers(PartitionComponents components, StreamAppliers streams, HeldAnswers heldAnswers) {
        this.components = components;
        this.streams = streams;
        progress = components.progress();
        schemas = new SchemaApplier(components);
        requests = new RequestHandlers(components, streams, heldAnswers);
        deltas = new DeltaHandlers(components);
        timelines = new TimelineHandlers(components);
        archive = new ArchiveHandlers(components, heldAnswers);
        v010 = new V010Handlers(components, streams);
    }

    /** Returns a handler for each type that {@code EntryApplier} does not apply itself. */
    public static Map<CommandType, CommandHandler> createHandlers(
            PartitionComponents components, StreamAppliers streams, HeldAnswers heldAnswers) {
        CommandHandlers factory = new CommandHandlers(components, streams, heldAnswers);
        Map<CommandType, CommandHandler> handlers = new EnumMap<>(CommandType.class);
        for (CommandType type : CommandType.values()) {
            handlers.computeIfAbsent(type, factory::createHandler);
        }
        return handlers;
    }

    private @Nullable CommandHandler createHandler(CommandType type) {
        return switch (type) {
            case APPEND, GUARDED_APPEND, KEEP_VALUES -> null;
            case APPEND_WITH_OUTCOME -> requests::applyAppendWithOutcome;
            case DUPLICATE -> requests::applyDuplicate;
            case GUARDED_DUPLICATE -> requests::applyGuardedDuplicate;
            case REPLAY_ANSWER -> requests::applyReplayedAnswer;
            case RECORD_CONFLICT -> requests::applyConflict;
            case REFUSE -> requests::applyRefusal;
            case BIND -> requests::applyBinding;
            case REPEAT_BINDING -> requests::applyRepeatedBinding;
            case DECIDE -> requests::applyDecision;
            case REPLAY_OUTCOME -> requests::applyReplayedOutcome;
            case FENCE_DECISIONS -> fromEffect(_ -> progress.getFences().applyFence());

            case ERASE -> requests::applyErasure;
            case FORWARD_TOMBSTONES -> fromEffect(requests::applyTombstoneForwarding);
            case DELIVER_RUNS -> fromFirstPass(deltas::scheduleRuns);
            case SKIP_DELTAS -> fromFirstPass(deltas::applySkip);
            case MARK_INEXACT -> fromEffect(_ -> components.inbox().applyInexactCommand(progress.getLogTime()));
            case REFLECTED_OFFSETS -> fromEffect(components.inbox()::applyReflectedOffsetsCommand);
            case TRIM -> fromEffect(components.outbox()::applyTrimCommand);

            case DIGEST -> new DigestHandler(components);
            case ACTIVATE_RULES -> fromActivation(this::activateRules);
            case SCHEMA -> new SchemaHandler(schemas, streams, archive);
            case BACKFILL -> fromEffect(schemas::applyBackfill);

            case TIME_STEP -> fromEffect(new TimeSteps(components)::applyCommand);
            case HORIZON_LAG -> fromEffect(new TimeSteps(components)::applyLagCommand);
            case UNCERTAIN_TIME -> fromEffect(_ -> progress.markTimeUncertain());

            case OMITTED -> fromEffect(_ -> {});
            case RESTORE -> fromEffect(archive::applyRestore);
            case FENCED_RESTORE -> fromEffect(archive::applyFencedRestore);
            case REPORT_ARCHIVE -> archive::applyReport;
            case ACCEPT_RESTORE -> timelines::applyRestoreAcceptance;
            case FORK -> fromEffect(timelines::applyFork);
            case FORK_CLUSTER -> fromEffect(timelines::applyClusterFork);
            case START_TIMELINE -> fromEffect(timelines::applyTimelineStart);
            case STEP_DOWN -> fromEffect(timelines::applyStepDown);
            case RECORD_EPOCHS -> fromActivation(() -> components.lineage().startRecording(components.feed()));
            case SKIP_OFFSETS -> fromEffect(timelines::applySkip);
            case REPORT_LOST_POSITION -> timelines::applyLostPosition;
            case REPORT_RECORD_LOSS -> fromEffect(timelines::applyRecordLoss);
            case MARK_HISTORY -> timelines::applyHistoryMark;

            case V010_APPEND -> v010::applyAppend;
            case V010_GUARDED_APPEND -> v010::applyGuardedAppend;
            case V010_DECIDE -> v010::applyDecision;
            case V010_DELIVER -> fromFirstPass(v010::scheduleDelivery);
            case V010_DIGEST -> fromEffect(_ -> {});
        };
    }

    private void activateRules() {
        components.windows().getRules().activateRules(progress.getOffset(), progress.getPreviousLogTime());
        components.outbox().enableChecksums();
    }
}
