package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client is in the zone of node 2, which follows node 1. */
class LocalWriteTest extends FakeClusterFixture {
    @BeforeEach
    void enableForwarding() {
        cluster.getNode(2).redirectsWrites = false;
    }

    @Test
    void sendsAWriteOnlyToTheLocalReplica() throws Exception {
        CompletableFuture<AppendResult> future = startAppend();
        cluster.takeRequest(FrameType.APPEND, 2).answerAppend(7);

        assertThat(future.get().position().offset()).isEqualTo(7);
        assertThat(cluster.getWaitingRequestCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"NOT_OWNER, INVALID_INPUT", "OVERLOADED, INVALID_INPUT", "OUTCOME_UNKNOWN, OUTCOME_UNKNOWN"})
    void retriesAtTheOwnerAndKeepsAnUnknownOutcome(ErrorCode localRefusal, ErrorCode expectedCode) throws Exception {
        CompletableFuture<AppendResult> future = startAppend();
        cluster.takeRequest(FrameType.APPEND, 2).refuse(localRefusal);
        cluster.takeRequest(FrameType.APPEND, 1).refuse(ErrorCode.INVALID_INPUT);

        assertFailure(future, expectedCode);
    }

    @Test
    void writesThroughTheThirdZoneWhenTheLocalReplicaAndTheOwnerAreSilent() throws Exception {
        cluster.getNode(3).redirectsWrites = false;
        cluster.getNode(1).silenceSockets();
        cluster.getNode(2).silenceSockets();
        CompletableFuture<AppendResult> future = startAppend();
        cluster.takeRequest(FrameType.APPEND, 3).answerAppend(3);

        assertThat(future.get().position().offset()).isEqualTo(3);
    }

    @Test
    void sendsNewWritesToTheOwnerWhileABusyLocalReplicaIsSilent() throws Exception {
        for (int count = 0; count < 16; count++) {
            startAppend();
            cluster.takeRequest(FrameType.APPEND, 2);
        }
        VirtualClock.sleep(Duration.ofMillis(7));

        CompletableFuture<AppendResult> future = startAppend();
        cluster.takeRequest(FrameType.APPEND, 1).answerAppend(3);

        assertThat(future.get().position().offset()).isEqualTo(3);
    }

    @Test
    void movesToTheOwnerWhenTheLocalReplicaIsSilent() throws Exception {
        cluster.getNode(2).silenceSockets();
        CompletableFuture<AppendResult> future = startAppend();
        cluster.takeRequest(FrameType.APPEND, 1).answerAppend(3);

        assertThat(future.get().position().offset()).isEqualTo(3);
    }
}
