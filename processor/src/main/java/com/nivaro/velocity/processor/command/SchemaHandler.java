package com.nivaro.velocity.processor.command;

import com.nivaro.velocity.processor.apply.AnswerSink;
import com.nivaro.velocity.processor.apply.CommandHandler;
import com.nivaro.velocity.processor.apply.SchemaApplier;
import com.nivaro.velocity.processor.apply.StepGroup;
import com.nivaro.velocity.processor.apply.StreamAppliers;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/** Moves the partition to the next version of the schema. */
record SchemaHandler(SchemaApplier schemas, StreamAppliers streams, ArchiveHandlers archive) implements CommandHandler {
    /** Ends the group, because the keys of later steps must be decoded with the new version. */
    @Override
    public void scheduleCommand(ByteReader body, StepGroup group) {
        group.addCommand();
        group.applySteps();
    }

    @Override
    public void applyCommand(ByteReader body, @Nullable AnswerSink sink) {
        Schema previous = archive.components().getSchema();
        schemas.applySchema(body);
        archive.recordSchemaChange(previous);
        streams.followSchema();
        AnswerSink.writeEmptyAnswer(sink);
    }
}
