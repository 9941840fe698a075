package com.nivaro.velocity.processor.command;

import com.nivaro.velocity.processor.apply.AnswerSink;
import com.nivaro.velocity.processor.apply.CommandHandler;
import com.nivaro.velocity.processor.apply.StepGroup;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.protocol.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/** Activates the rules of feature level 2. The command is the first of its entry, has no answer and is no step of a group. */
record RuleActivationHandler(PartitionComponents components) implements CommandHandler {
    @Override
    public void scheduleCommand(ByteReader body, StepGroup group) {
        applyCommand(body, null);
    }

    @Override
    public void applyCommand(ByteReader body, @Nullable AnswerSink sink) {
        ApplyProgress progress = components.progress();
        components.windows().getRules().activateRules(progress.getOffset(), progress.getPreviousLogTime());
        components.outbox().enableChecksums();
    }
}
