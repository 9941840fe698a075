package com.nivaro.velocity.processor.command;

import com.nivaro.velocity.processor.apply.StepGroup;
import com.nivaro.velocity.processor.delta.DeltaRun;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.protocol.codec.ByteReader;

/** The commands that advance the inbox. They do so in the first pass, which selects the deltas that later commands deliver. */
record DeltaHandlers(PartitionComponents components) {
    void scheduleRuns(ByteReader body, StepGroup group) {
        long baseTime = body.hasRemaining() ? body.readVarLong() : 0;
        group.addRuns(DeltaRun::read, body, baseTime);
    }

    void applySkip(ByteReader body, StepGroup group) {
        group.applySteps();
        components.inbox().applySkipCommand(body, components.progress().getLogTime());
    }
}
