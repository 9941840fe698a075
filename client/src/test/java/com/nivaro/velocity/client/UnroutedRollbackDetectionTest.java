package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PositionStatus;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaDescriptor.Field;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.UnroutedRequest;
import com.nivaro.velocity.protocol.hashing.HashAlgorithm;
import com.nivaro.velocity.protocol.hashing.StreamHashing;
import com.nivaro.velocity.protocol.upgrade.Feature;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client without the hash key of a sensitive field checks an acknowledged offset, while nodes route its writes. */
class UnroutedRollbackDetectionTest extends FakeClusterFixture {
    private static final int CHECKED_PARTITION = 2;
    private static final SchemaDescriptor SCHEMA = new SchemaDescriptor(
            1,
            List.of(new SchemaDescriptor.Stream(
                    STREAM,
                    List.of(
                            new Field("card", FieldType.STRING, true, false, true),
                            new Field("merchant", FieldType.STRING, false, false),
                            new Field("amount", FieldType.INT, true, false)),
                    List.of(new SchemaDescriptor.Key("card", 0, List.of())),
                    List.of(),
                    List.of())));

    private final BlockingQueue<FakeRequest> checks = new LinkedBlockingQueue<>();
    private final BlockingQueue<FakeRequest> lookups = new LinkedBlockingQueue<>();
    private final BlockingQueue<FakeRequest> writes = new LinkedBlockingQueue<>();
    private volatile boolean answersChecks;

    @BeforeEach
    @Timeout(120)
    void acknowledgeWrite() throws InterruptedException {
        cluster.featureLevel = Feature.POSITION_CHECKS.getLevel();
        IntStream.rangeClosed(1, 3).mapToObj(cluster::getNode).forEach(node -> {
            node.schema = SCHEMA;
            node.hashings = List.of(new StreamHashing(STREAM, HashAlgorithm.SIPHASH, 0, null, List.of()));
            node.redirectsWrites = false;
        });
        replaceClient(cluster.createBuilder().timeout(Duration.ofSeconds(4)));
        answerStatusRequests(request -> {
            if (request.type() == FrameType.READ_POSITION) {
                checks.add(request);
                answerChecks();
            } else {
                (request.partition() == UnroutedRequest.PARTITION_LOOKUP ? lookups : writes).add(request);
            }
        });
        CompletableFuture<AppendResult> append = startAppend();
        answerWrite(writes.take());
        append.join();
    }

    @ParameterizedTest
    @ValueSource(ints = {CHECKED_PARTITION, CHECKED_PARTITION + 1})
    void triesAnotherRouterAfterTheCheckOrTheLookupHasDelayedAHedge(int partition) throws InterruptedException {
        CompletableFuture<AppendResult> append = startAppend();
        assertThat(writes.take().nodeId()).isEqualTo(2);
        startCheck();

        FakeRequest lookup = lookups.take();
        cluster.handler = cluster.handler.andThen(request -> {
            if (request.partition() == UnroutedRequest.ANY_REPLICA) {
                answerWrite(request);
            }
        });
        lookup.answer(answer -> answer.writeVarLong(partition));
        answersChecks = partition == CHECKED_PARTITION;
        answerChecks();

        assertThat(append.join().position().offset()).isEqualTo(41);
    }

    @Test
    void reportsTheRefusalOfALookupThatHasLostAnEarlierAttempt() throws InterruptedException {
        startCheck();
        checks.take();
        CompletableFuture<AppendResult> append = startAppend();

        cluster.getNode(lookups.take().nodeId()).closeSockets();
        lookups.take().refuse(ErrorCode.FORBIDDEN);

        assertFailure(append, ErrorCode.FORBIDDEN);
    }

    private void startCheck() {
        cluster.getNode(1).close();
        cluster.getNode(3).closeSockets();
    }

    private void answerChecks() {
        for (FakeRequest check; answersChecks && (check = checks.poll()) != null; ) {
            check.answerRead(answer -> answer.writeEnum(PositionStatus.KEPT));
        }
    }

    private static void answerWrite(FakeRequest write) {
        write.answer(answer -> answer.writeVarLong(CHECKED_PARTITION)
                .writeVarLong(write.nodeId())
                .writeVarLong(1)
                .writeVarLong(41)
                .writeVarLong(FakeRequest.AS_OF)
                .writeBoolean(false)
                .writeVarLong(0));
    }
}
