package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.request.PreparedErasure;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.TombstoneForwarding;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.Iterator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The erasures of partition 0 of two. */
class ErasureLimitTest {
    private static final long TIME = 1_800_000_000_000L;
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              charges:
                fields: {card: string, merchant: string}
                primary_key: card
                composite_keys: {pair: [merchant, card]}
                aggregates: {pair: {recent: {function: count, window: 5m}}}
              logins:
                fields: {user: string}
                primary_key: user
                aggregates: {user: {recent: {function: count, window: 5m}}}
            """, "s.yaml");

    private final TestReplica replica = new TestReplica(SCHEMA, 0, 2, 1);

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void limitsEachStreamAloneAndStillTakesTheTombstonesOfAnotherPartition() {
        Iterator<Tombstone> own = iterateTombstones(0, 0);
        ByteWriter entry = TestReplica.beginEntry(TIME);
        for (int count = 0; count < Limits.MAX_TOMBSTONE_COUNT; count++) {
            new PreparedErasure(own.next()).writeCommand(new byte[0][], TIME, entry);
        }
        replica.applyEntry(entry, null);

        assertThatThrownBy(() -> addTombstone(own.next())).hasFieldOrPropertyWithValue("code", ErrorCode.TOO_LARGE);
        addTombstone(iterateTombstones(1, 0).next());
        addTombstone(iterateTombstones(0, 1).next());
        assertThat(replica.getState().getTombstones().listEntries()).hasSize(Limits.MAX_TOMBSTONE_COUNT + 2);
    }

    @Test
    void isUnfinishedUntilTheOtherPartitionHasCommittedTheTombstoneAlsoAfterARestart() {
        ByteWriter entry = TestReplica.beginEntry(TIME);
        TombstoneForwarding.writeCommand(0, entry);
        replica.applyEntry(entry, null);
        assertThat(replica.getState().hasUnfinishedErasure()).isFalse();

        addTombstone(iterateTombstones(0, 0).next());
        replica.takeCheckpoint();
        replica.restartReplica(2);
        assertThat(replica.getState().hasUnfinishedErasure()).isTrue();

        entry = TestReplica.beginEntry(TIME);
        replica.getState().writeTrimCommand(new long[] {0, 1}, entry);
        replica.applyEntry(entry, null);
        assertThat(replica.getState().hasUnfinishedErasure()).isFalse();
    }

    private void addTombstone(Tombstone tombstone) {
        replica.executeWrite(
                FrameType.ADD_TOMBSTONE,
                tombstone.write(new ByteWriter()).writeVarLong(0).toByteArray(),
                TIME);
    }

    private static Iterator<Tombstone> iterateTombstones(int streamId, int partition) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> Requests.encodeText("key-" + number))
                .map(key -> Tombstone.create(streamId, key, 0, key.length))
                .filter(tombstone -> tombstone.findPartition(2) == partition)
                .iterator();
    }
}
