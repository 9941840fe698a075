package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.TimeFormat;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that {@code import} and {@code connect kafka} share. */
final class IngestOptions {
    @Parameters(index = "0", paramLabel = "STREAM")
    private String stream = "";

    @Option(
            names = "--time-unit",
            paramLabel = "s|ms|us|ns",
            description = "Of numeric times (default: ms, from 1973 on).")
    private TimeFormat.@Nullable EpochUnit timeUnit;

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "Of times without an offset, such as UTC or Europe/Paris.")
    private @Nullable ZoneId timeZone;

    @Option(names = "--decision", paramLabel = "NAME", description = "Guard every event with this decision.")
    private @Nullable String decision;

    EventFormat createFormat(VelocityClient client) {
        return new EventFormat(client.getSchema(), stream, new TimeFormat(timeUnit, timeZone), decision);
    }
}
