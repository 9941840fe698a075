package com.nivaro.velocity.processor.command;

import com.nivaro.velocity.processor.apply.AnswerSink;
import com.nivaro.velocity.processor.apply.CommandHandler;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.protocol.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/** Samples the digest, and compares the previous sample with the owner's. */
record DigestHandler(PartitionComponents components) implements CommandHandler {
    @Override
    public void applyCommand(ByteReader body, @Nullable AnswerSink sink) {
        components.flushOutput();
        if (components.windows().getRules().isActive()) {
            components.digest().mixValue(components.outbox().hashChecksums());
        }
        long ownerOffset =
                components.digest().applyCommand(body, components.progress().getOffset());
        components.stateUpdates().evictUpdates(ownerOffset);
        components.lineage().recordDigest(components.progress().getOffset(), ownerOffset, components.feed());
        AnswerSink.writeEmptyAnswer(sink);
    }
}
