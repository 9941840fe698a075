package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.server.http.ResultJson;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code velocity outcomes}. */
@Command(name = "outcomes", description = "Print one page of a stream's outcome feed, and the cursor after it.")
public final class OutcomesCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "STREAM")
    private String stream = "";

    @Option(names = "--after", paramLabel = "CURSOR", description = "Continue after this cursor (default: the start).")
    private @Nullable String cursor;

    @Option(
            names = "--limit",
            paramLabel = "COUNT",
            description = "The page size (default: 1000). With --skip-expired, 0 passes only the expired outcomes.")
    private int limit = VelocityClient.DEFAULT_OUTCOME_PAGE_SIZE;

    @Option(names = "--skip-expired", description = "Pass the outcomes that expired unread, and print their number.")
    private boolean skipsExpired;

    @Option(names = "--skip-erased", description = "Also pass the decisions that were erased unread.")
    private boolean skipsErased;

    @Override
    protected Output sendRequests(VelocityClient client) {
        ReadOptions options = skipsExpired ? ReadOptions.DEFAULTS.withExpiredSkipped() : ReadOptions.DEFAULTS;
        return new Output(ResultJson.toJson(
                client.readOutcomes(stream, cursor, limit, skipsErased ? options.withErasedSkipped() : options)));
    }
}
