package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.delta.DeltaRun;
import com.nivaro.velocity.protocol.codec.ByteReader;

/**
 * The steps of an entry that wait for the second pass of {@link EntryApplier}. The recorded window inputs, and thus the digest,
 * depend on where a group ends. The calls that an existing command makes are therefore part of its format.
 */
public interface StepGroup {
    /** Adds the command that is being scheduled. It takes no offset and gets no answer without this call. */
    void addCommand();

    /** Accepts the runs in the rest of {@code body}, and adds a step for each new delta. */
    void addRuns(DeltaRun.Decoder decoder, ByteReader body, long baseTime);

    /** Applies the pending steps, and starts a new group. */
    void applySteps();
}
