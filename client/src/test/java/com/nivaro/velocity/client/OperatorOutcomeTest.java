package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataCommand;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's command fails with a code that promises "no effect" only if no node may have executed it. */
class OperatorOutcomeTest extends FakeClusterFixture {
    @BeforeEach
    void shortenTimeout() {
        replaceClient(cluster.createBuilder().timeout(SHORT_TIMEOUT));
    }

    @ParameterizedTest
    @CsvSource({
        "metadata, OUTCOME_UNKNOWN",
        "accept-restore, OUTCOME_UNKNOWN",
        "accept-data-loss, OUTCOME_UNKNOWN",
        "dry-run, NO_QUORUM"
    })
    void reportsUnansweredCommand(String command, ErrorCode expectedCode) {
        assertFailure(startCommand(command, request -> {}), expectedCode);
    }

    @ParameterizedTest
    @ValueSource(strings = {"metadata", "accept-restore", "accept-data-loss"})
    void keepsUnknownOutcomeOfNode(String command) {
        assertFailure(
                startCommand(command, request -> request.refuse(ErrorCode.OUTCOME_UNKNOWN)),
                ErrorCode.OUTCOME_UNKNOWN,
                "safe to repeat");
    }

    @ParameterizedTest
    @ValueSource(strings = {"metadata", "accept-restore", "accept-data-loss"})
    void reportsNoEffectWhenEveryRequestIsRefused(String command) {
        assertFailure(startCommand(command, request -> request.refuse(ErrorCode.FORBIDDEN)), ErrorCode.FORBIDDEN);
    }

    @ParameterizedTest
    @ValueSource(strings = {"accept-restore", "accept-data-loss"})
    void reportsEffectOnSomePartitions(String command) {
        CompletableFuture<?> result = startCommand(command, request -> {
            if (request.partition() == 2) {
                request.answer(writer -> writer.writeVarLong(1));
            } else {
                request.refuse(ErrorCode.FORBIDDEN);
            }
        });
        assertFailure(result, ErrorCode.OUTCOME_UNKNOWN, "in at least 1 of");
    }

    @Test
    void reportsAcceptedPartitionsWhenAnotherWasNotRestored() {
        assertFailure(
                startCommand(
                        "accept-restore",
                        request -> request.answer(writer -> writer.writeVarLong(request.partition() == 2 ? 0 : 1))),
                ErrorCode.OUTCOME_UNKNOWN,
                "accepted in 5 of 6 partitions",
                "partitions [2]");
    }

    private CompletableFuture<?> startCommand(String command, Consumer<FakeRequest> handler) {
        answerStatusRequests(handler);
        return switch (command) {
            case "accept-restore" -> client.acceptRestoreAsync();
            case "accept-data-loss" -> client.acceptDataLossAsync(1);
            default ->
                client.submitMetadataCommandAsync(
                        new MetadataCommand.RemoveNodes(List.of(4)), command.equals("dry-run"));
        };
    }
}
