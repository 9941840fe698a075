package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.client.ErasureResult;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.server.http.ResultJson;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code velocity erase}. */
@Command(
        name = "erase",
        description = "Erase a primary key with its events, decisions, state and local keys.",
        footer = "This is final: every later read or write of the key fails with `erased`.")
public final class EraseCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "STREAM")
    private String stream = "";

    @Parameters(index = "1", paramLabel = "KEY", description = "A value of the primary key.")
    private String key = "";

    @Option(names = "--permanently", description = "Required. Confirms that the key can never be used again.")
    private boolean isConfirmed;

    @Mixin
    private ValueOptions values = new ValueOptions();

    @Override
    protected Output sendRequests(VelocityClient client) {
        if (!isConfirmed) {
            throw new IllegalArgumentException(
                    "an erasure cannot be undone, and the key can never be used again; confirm that with --permanently");
        }
        ErasureResult result =
                client.eraseAndDescribe(stream, values.createFormat().parseKey("KEY", key));
        if (Boolean.FALSE.equals(result.hadData())) {
            System.err.printf(
                    "warning: stream %s had no data for this value of its primary key, %s. A value of another key erases nothing.%n",
                    stream, result.keyName());
        }
        return new Output(ResultJson.toJson(ResultJson.describeErasure(result)));
    }
}
