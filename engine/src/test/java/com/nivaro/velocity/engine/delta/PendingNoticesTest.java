package com.nivaro.velocity.engine.delta;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.host.TestStates;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.delta.KeyFingerprints;
import com.nivaro.velocity.processor.delta.RunEntry;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The replica is of partition 0. Sources 0 and 2 are proven through round 100 and offset 0. */
class PendingNoticesTest {
    private static final char KEY = 7;
    private static final char OTHER_KEY = 9;

    private final PartitionState state = TestStates.createState(0);
    private final SourceProofs proofs = new SourceProofs(3, 0);
    private final PendingNotices notices = new PendingNotices(proofs, state);

    PendingNoticesTest() {
        proofs.recordAnnouncement(createAnnouncement(0, 100, 0));
        proofs.recordAnnouncement(createAnnouncement(2, 100, 0));
    }

    @AfterEach
    void closeState() {
        state.close();
    }

    @Test
    void holdsAProofOnlyOnceItsDeltasAreApplied() {
        announce(10, 40, 3);
        deliverThrough(2);
        assertThat(notices.getConfirmedRound()).isEqualTo(Instants.NEVER);
        assertThat(notices.listConfirmedRounds(KeyFingerprints.ANY_KEY)).containsExactly(100, Instants.NEVER, 100);
        assertThat(notices.reflectsOffset(1, 40)).isFalse();

        deliverThrough(3);
        assertThat(notices.getConfirmedRound()).isEqualTo(10);
        assertThat(notices.reflectsOffset(1, 40)).isTrue();
        assertThat(notices.reflectsOffset(1, 41)).isFalse();
        assertThat(notices.isConfirmed(11, KEY)).isFalse();
    }

    @Test
    void confirmsAKeyWhoseFingerprintNoUndeliveredDeltaHas() {
        announce(Instants.NEVER, 39, 1, KEY);
        announce(10, 40, 2, OTHER_KEY);
        assertThat(notices.isConfirmed(10, KEY)).isFalse();

        deliverThrough(1);
        assertThat(notices.isConfirmed(10, KEY)).isTrue();
        assertThat(notices.isConfirmed(10, OTHER_KEY)).isFalse();
        assertThat(notices.isConfirmed(10, KeyFingerprints.ANY_KEY)).isFalse();
    }

    @Test
    void doesNotWaitForDeltasThatWereAnnouncedAfterTheProof() {
        announce(10, 40, 1, KEY);
        announce(20, 50, 2, KEY);
        deliverThrough(1);

        assertThat(notices.isConfirmed(10, KEY)).isTrue();
        assertThat(notices.isConfirmed(11, KEY)).isFalse();
        assertThat(notices.reflectsOffset(1, 40)).isTrue();
    }

    @Test
    void replacesAProofOfLostDeltasByALaterOne() {
        proofs.startRound(10);
        announce(10, 40, 9);
        assertThat(proofs.isContradictedBy(createAnnouncement(1, 10, 30))).isFalse();
        assertThat(proofs.isContradictedBy(createAnnouncement(1, 20, 30))).isTrue();
        assertThat(proofs.isContradictedBy(createAnnouncement(1, 20, 1L << 44))).isTrue();

        notices.removeSource(1);
        proofs.resetSource(1);
        announce(20, 30, 3);
        deliverThrough(3);
        assertThat(notices.getConfirmedRound()).isEqualTo(20);
    }

    @Test
    void confirmsNoRoundEarlyAfterItHasMergedTheNoticesOfALongLag() {
        for (int sequence = 1; sequence <= 20_000; sequence++) {
            announce(sequence / 200, sequence, sequence, sequence == 19_999 ? KEY : OTHER_KEY);
        }
        deliverThrough(1);
        assertThat(notices.getConfirmedRound()).isZero();

        deliverThrough(19_998);
        assertThat(notices.isConfirmed(100, KEY)).isFalse();
        assertThat(notices.reflectsOffset(1, 19_999)).isFalse();
        deliverThrough(20_000);
        assertThat(notices.getConfirmedRound()).isEqualTo(100);
    }

    private static DeltaAnnouncement createAnnouncement(int source, long round, long offset) {
        DeltaAnnouncement announcement = new DeltaAnnouncement();
        announcement.source = source;
        announcement.provenRound = round;
        announcement.endOffset = offset;
        return announcement;
    }

    private void announce(long round, long offset, long lastSequence, char... keys) {
        ByteWriter notice = new ByteWriter()
                .writeInt(16 + 2 * keys.length)
                .writeInt((2 * keys.length) << 16)
                .writeLong(lastSequence);
        for (char key : keys) {
            notice.writeByte(key).writeByte(0);
        }
        notices.addNotice(1, new RunEntry().read(new ByteReader(notice.toByteArray())), proofs.getCommonRound());
        proofs.recordAnnouncement(createAnnouncement(1, round, offset));
    }

    private void deliverThrough(long sequence) {
        TestStates.applyCommand(state, entry -> state.writeSkipCommand(1, sequence, entry));
    }
}
