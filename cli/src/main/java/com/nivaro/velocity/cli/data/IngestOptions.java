package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.ValueFormat;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that {@code import} and {@code connect kafka} share. */
final class IngestOptions {
    @Parameters(index = "0", paramLabel = "STREAM")
    private String stream = "";

    @Mixin
    private ValueOptions values = new ValueOptions();

    @Mixin
    private DecimalOptions decimals = new DecimalOptions();

    @Option(names = "--decision", paramLabel = "NAME", description = "Guard every event with this decision.")
    private @Nullable String decision;

    @Option(
            names = "--reject-late",
            description = "Reject an event that is too late for --decision, instead of stopping.")
    private boolean rejectsLateEvents;

    boolean hasDecision() {
        return decision != null;
    }

    ValueFormat createValueFormat() {
        return values.createFormat(decimals.createFormat());
    }

    EventFormat createFormat(SchemaDescriptor schema) {
        return createFormat(schema, createValueFormat());
    }

    EventFormat createFormat(SchemaDescriptor schema, ValueFormat valueFormat) {
        return new EventFormat(schema, stream, valueFormat, decision, rejectsLateEvents);
    }
}
