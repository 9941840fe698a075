package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.frame.BindingAnswer;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** Calls that consist of several requests. */
final class MultiRequestCallTest extends FakeClusterFixture {
    @Test
    void sendsTheDecisionOfACancelledFuture() throws Exception {
        CompletableFuture<Boolean> isCancelled = new CompletableFuture<>();
        CompletableFuture<FakeRequest> binding = new CompletableFuture<>();
        CompletableFuture<FakeRequest> decision = new CompletableFuture<>();
        cluster.handler = request -> {
            isCancelled.join();
            if (request.type() == FrameType.READ_BINDING) {
                request.answerRead(writer -> writer.writeBoolean(false));
            } else {
                (request.type() == FrameType.BIND ? binding : decision).complete(request);
            }
        };
        client.decideAsync(STREAM, DecisionRequest.of("decline", "k1", "4000").withEventId("e1"))
                .cancel(false);
        isCancelled.complete(true);
        binding.get().answer(writer -> BindingAnswer.write(writer, 1, 1, false));
        assertThat(decision.get().type()).isEqualTo(FrameType.DECIDE);
    }

    @Test
    void readsTheFeedOfMorePartitionsThanMaxInFlight() {
        replaceClient(cluster.createBuilder().maxInFlight(1));
        Set<Integer> partitions = ConcurrentHashMap.newKeySet();
        CompletableFuture<Boolean> hasStarted = new CompletableFuture<>();
        cluster.handler = request -> {
            hasStarted.join();
            partitions.add(request.partition());
            request.answerFeed(writer -> writer.writeVarLong(0));
        };
        CompletableFuture<OutcomePage> page = client.readOutcomesAsync(STREAM, null);
        hasStarted.complete(true);
        assertThat(page.join().outcomes()).isEmpty();
        assertThat(partitions).hasSize(FakeCluster.PARTITION_COUNT);
    }
}
