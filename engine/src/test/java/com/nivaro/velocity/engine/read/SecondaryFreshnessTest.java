package com.nivaro.velocity.engine.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.LayoutHolder;
import com.nivaro.velocity.engine.delta.SourceProof;
import com.nivaro.velocity.engine.delta.SourceProofRounds;
import com.nivaro.velocity.engine.host.FakeShardHost;
import com.nivaro.velocity.engine.host.TestStates;
import com.nivaro.velocity.processor.PartitionState;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The replica is of partition 0. Sources 0 and 2 are proven through round 100 and offset 0. */
class SecondaryFreshnessTest {
    private static final char KEY = 7;
    private static final char OTHER_KEY = 9;

    private final PartitionState state = TestStates.createState(0);
    private final SecondaryFreshness freshness = new SecondaryFreshness(
            new SourceProofRounds(
                    FakeShardHost.CONFIG,
                    new LayoutHolder(FakeShardHost.LAYOUT),
                    new FakeShardHost().createMessenger(),
                    0,
                    0),
            state,
            0,
            3);

    SecondaryFreshnessTest() {
        freshness.addProof(0, new SourceProof(100, 0, 0, new byte[0]));
        freshness.addProof(2, new SourceProof(100, 0, 0, new byte[0]));
    }

    @AfterEach
    void closeState() {
        state.close();
    }

    @Test
    void holdsAProofOnlyOnceItsDeltasAreApplied() {
        freshness.addProof(1, new SourceProof(10, 40, 3, new byte[0]));
        deliverThrough(2);
        assertThat(freshness.getFreshInstantNanos()).isEqualTo(Instants.NEVER);
        assertThat(freshness.getSourceFreshInstantNanos(2)).isEqualTo(100);
        assertThat(freshness.reflectsPosition(1, 40)).isFalse();

        deliverThrough(3);
        assertThat(freshness.getFreshInstantNanos()).isEqualTo(10);
        assertThat(freshness.reflectsPosition(1, 40)).isTrue();
        assertThat(freshness.reflectsPosition(1, 41)).isFalse();
        assertThat(freshness.isConfirmed(11, KEY)).isFalse();
    }

    @Test
    void confirmsAKeyWhoseFingerprintNoUndeliveredDeltaHas() {
        freshness.addProof(1, new SourceProof(10, 40, 2, new byte[] {KEY, 0, OTHER_KEY, 0}));
        assertThat(freshness.isConfirmed(10, KEY)).isFalse();

        deliverThrough(1);
        assertThat(freshness.isConfirmed(10, KEY)).isTrue();
        assertThat(freshness.isConfirmed(10, OTHER_KEY)).isFalse();
    }

    @Test
    void replacesAProofOfLostDeltasByALaterOne() {
        freshness.addProof(1, new SourceProof(10, 40, 9, new byte[0]));
        freshness.addProof(1, new SourceProof(20, 50, 3, new byte[0]));
        deliverThrough(3);

        assertThat(freshness.getFreshInstantNanos()).isEqualTo(20);
    }

    private void deliverThrough(long sequence) {
        TestStates.applyCommand(state, entry -> state.writeSkipCommand(1, sequence, entry));
    }
}
