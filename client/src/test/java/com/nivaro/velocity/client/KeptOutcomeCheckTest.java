package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.client.internal.call.FencingBarrier;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The requests of a node before it binds a key in a partition that has accepted data loss. */
class KeptOutcomeCheckTest extends FakeClusterFixture {
    private static final int NO_PARTITION = -1;

    private final FencingBarrier barrier = new FencingBarrier();
    private final List<FakeRequest> requests = new CopyOnWriteArrayList<>();
    private volatile boolean isOwnKeyErased;
    private volatile int erasedPartition = NO_PARTITION;

    @Test
    void fencesEveryPartitionOnceForEachLoss() {
        assertThat(cluster.layout.findPartition("r1")).isNotEqualTo(cluster.layout.findPartition("r2"));
        for (long timeline : List.of(2L, 3L)) {
            for (String key : List.of("r1", "r2")) {
                checkKey(key, timeline, NO_PARTITION);
                assertThat(listPartitions(FrameType.FENCE_DECISIONS)).hasSize(FakeCluster.PARTITION_COUNT);

                checkKey(key, timeline, NO_PARTITION);
                assertThat(listPartitions(FrameType.FENCE_DECISIONS)).isEmpty();
                assertThat(listPartitions(FrameType.READ_OUTCOME)).hasSize(FakeCluster.PARTITION_COUNT);
            }
        }
    }

    @Test
    void readsNoOutcomeUntilEveryFenceIsCommitted() {
        assertThatThrownBy(() -> checkKey("r1", 1, 4)).hasCauseInstanceOf(VelocityException.class);
        assertThat(listPartitions(FrameType.READ_OUTCOME)).isEmpty();

        checkKey("r1", 1, NO_PARTITION);
        assertThat(listPartitions(FrameType.FENCE_DECISIONS)).containsExactly(4);
    }

    @Test
    void reportsAConflictWithTheOutcomeOfAnErasedKey() {
        erasedPartition = (cluster.layout.findPartition("4000") + 1) % FakeCluster.PARTITION_COUNT;

        var refusal = (VelocityException)
                catchThrowable(() -> checkKey("r1", 1, NO_PARTITION)).getCause();

        assertThat(refusal.getCode())
                .as("the code for the idempotency key of another, erased card")
                .isEqualTo(ErrorCode.IDENTITY_CONFLICT);
    }

    @ParameterizedTest
    @CsvSource({"false, IDENTITY_CONFLICT", "true, ERASED"})
    void tellsWhoseOutcomeIsErasedInThePartitionOfItsOwnKey(boolean isErased, ErrorCode expectedCode) {
        erasedPartition = cluster.layout.findPartition("4000");
        isOwnKeyErased = isErased;

        assertThat(catchThrowable(() -> checkKey("r1", 1, NO_PARTITION)).getCause())
                .hasFieldOrPropertyWithValue("code", expectedCode);
    }

    private void checkKey(String key, long timeline, int refusingPartition) {
        int lostPartition = cluster.layout.findPartition(key);
        requests.clear();
        cluster.handler = request -> {
            requests.add(request);
            if ((request.type() == FrameType.READ_OUTCOME && request.partition() == erasedPartition)
                    || (request.type() == FrameType.READ_STATE && isOwnKeyErased)) {
                request.refuse(ErrorCode.ERASED);
            } else if (request.type() != FrameType.FENCE_DECISIONS) {
                long epoch = request.partition() == lostPartition ? timeline * Timelines.EPOCHS_PER_TIMELINE : 1;
                request.answerRead(epoch, writer -> writer.writeBoolean(false));
            } else if (request.partition() == refusingPartition) {
                request.refuse(ErrorCode.INCOMPATIBLE);
            } else {
                request.answer(writer -> {});
            }
        };
        ByteWriter body = new ByteWriter().writeVarLong(0).writeVarLong(0);
        PackedText.write(body, key);
        PackedText.write(body, "4000");
        long deadlineNanos = MonotonicClock.nanoTime() + TimeUnit.MINUTES.toNanos(1);
        new RequestRouter(client)
                .checkKeptOutcomes(body.writeBoolean(false).toByteArray(), barrier, 0, deadlineNanos)
                .join();
    }

    private List<Integer> listPartitions(FrameType type) {
        return requests.stream()
                .filter(request -> request.type() == type)
                .map(FakeRequest::partition)
                .distinct()
                .toList();
    }
}
