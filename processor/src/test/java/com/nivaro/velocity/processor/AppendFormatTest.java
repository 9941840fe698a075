package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.StateDigest;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The logged append, the record that it produces, and the digest across the change of these formats. */
class AppendFormatTest {
    private static final long NOW = 1_700_000_000_000L;
    private static final Schema SCHEMA = Requests.loadExampleSchema();
    private static final Map<String, Object> FIELDS = Map.of("merchant", "m1", "amount", 5);

    private final Requests requests = new Requests(SCHEMA, 0);

    @Test
    void storesTheExactTimeAndTheLogTimeWhenTheEntryIsBehindTheLogTime() {
        try (TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1)) {
            replica.applyEntry(TestReplica.beginEntry(NOW + 700), null);
            for (long time : new long[] {0, NOW - 5000, NOW - 1, NOW, NOW + Limits.MAX_FUTURE_MILLIS}) {
                byte[] request = requests.encodeAppend("e" + time, "c1", time, FIELDS);
                replica.executeWrite(FrameType.APPEND, request, NOW);
                assertThat(findEvent(replica, request).time()).isEqualTo(time);
                assertThat(findEvent(replica, request).logTime()).isEqualTo(NOW + 700);
            }
            byte[] request = requests.encodeAppend("untimed", "c1", null, FIELDS);
            replica.executeWrite(FrameType.APPEND, request, NOW);
            assertThat(findEvent(replica, request).time()).isEqualTo(NOW + 700);
            assertThat(findEvent(replica, request).hasExplicitTime()).isFalse();
        }
    }

    @Test
    void answersAnAppendOfRelease010LikeACurrentOne() {
        try (TestReplica current = new TestReplica(SCHEMA, 0, 1, 1);
                TestReplica released = new TestReplica(SCHEMA, 0, 1, 1)) {
            for (int index = 0; index < 4; index++) {
                byte[] request = requests.encodeAppend("e" + index, "c1", index % 2 == 0 ? NOW - 9 : null, FIELDS);
                request[1] |= (byte) (index < 2 ? 0 : RequestFlags.EXCLUDE_CURRENT);
                ByteWriter entry = V010Commands.writeAppend(request, TestReplica.beginEntry(NOW));
                assertThat(released.applyAsOwner(entry).getFirst().answer())
                        .isEqualTo(current.executeWrite(FrameType.APPEND, request, NOW)
                                .getArray());
                assertThat(findEvent(released, request).logTime()).isEqualTo(NOW);
            }
        }
    }

    @Test
    void startsTheDigestAfterTheEntriesOfRelease010AndThenDetectsADivergence() {
        try (TestReplica owner = new TestReplica(SCHEMA, 0, 1, 1);
                TestReplica follower = new TestReplica(SCHEMA, 0, 1, 2)) {
            ByteWriter released = TestReplica.beginEntry(NOW);
            V010Commands.writeAppend(requests.encodeAppend("e0", "c1", NOW, FIELDS), released);
            V010Commands.writeDigest(0, 0, released);
            V010Commands.writeDigest(2, 12_345, released);
            owner.applyEntry(released, null);
            follower.applyEntry(released, null);
            // A replica that restores a checkpoint of 0.1.0 at this offset has this digest too.
            ByteWriter digest = new ByteWriter();
            ByteWriter emptyDigest = new ByteWriter();
            owner.getState().getDigest().writeCheckpoint(digest);
            new StateDigest().writeCheckpoint(emptyDigest);
            assertThat(digest.toByteArray()).isEqualTo(emptyDigest.toByteArray());

            owner.executeWrite(FrameType.APPEND, requests.encodeAppend("e1", "c1", NOW, FIELDS), NOW);
            follower.executeWrite(FrameType.APPEND, requests.encodeAppend("e2", "c1", NOW, FIELDS), NOW);
            for (int index = 0; index < 2; index++) {
                ByteWriter entry = TestReplica.beginEntry(NOW);
                owner.getState().writeDigestCommand(entry);
                owner.applyEntry(entry, null);
                follower.getState().applyEntry(TestReplica.EPOCH, entry.toByteArray(), 1, null);
                assertThat(follower.getState().getDigest().getMismatchCount()).isEqualTo(index);
            }
        }
    }

    @Test
    void restoresDeltasWhoseTimesAreFarFromTheirBaseTime() {
        try (TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1)) {
            PartitionState state = replica.getState();
            long[] ages = {0, 299_999, 300_000, -Limits.MAX_FUTURE_MILLIS, NOW, 5};
            for (long age : ages) {
                replica.executeWrite(FrameType.APPEND, requests.encodeAppend("e" + age, "c1", NOW - age, FIELDS), NOW);
                ByteWriter batch = new ByteWriter();
                state.writeDeltaBatch(0, state.getDeliveredSequence(0), Integer.MAX_VALUE, batch);
                ByteWriter entry = TestReplica.beginEntry(NOW);
                state.writeDeliverCommand(new ByteReader(batch.toByteArray()), entry);
                replica.applyEntry(entry, null);
            }
            replica.takeCheckpoint();
            replica.restartReplica(2);
            Map.of(NOW, 4L, NOW + 1, 3L, NOW + 299_995, 2L, NOW + 300_000, 1L)
                    .forEach((asOf, count) -> assertThat(Answers.readAggregates(replica.executeRead(
                                    FrameType.READ_AGGREGATES, requests.encodeAggregatesRead(1, "m1", false), asOf)))
                            .startsWith(count));
        }
    }

    private static EventRecord findEvent(TestReplica replica, byte[] request) {
        PartitionState state = replica.getState();
        byte[] key =
                state.prepareWrite(FrameType.APPEND, new ByteReader(request)).getRecordKeys()[0];
        return EventRecord.decode(Objects.requireNonNull(state.findRecentRecord(key)));
    }
}
