package com.nivaro.velocity.peers.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.testkit.peer.PeerClient.Totals;
import org.junit.jupiter.api.Test;

class CardBucketsTest {
    @Test
    void expiresWholeBucketsAndKeepsALateChargeInTheNewest() {
        byte[] value = CardBuckets.addCharge(new byte[0], 5_000, 1);
        value = CardBuckets.addCharge(value, 15_000, 10);
        value = CardBuckets.addCharge(value, 9_000, 100);
        assertThat(CardBuckets.sumBuckets(value)).isEqualTo(new Totals(3, 111));

        value = CardBuckets.addCharge(value, 300_000, 1000);
        assertThat(CardBuckets.sumBuckets(value)).isEqualTo(new Totals(3, 1110));

        value = CardBuckets.addCharge(value, 900_000, 7);
        assertThat(CardBuckets.sumBuckets(value)).isEqualTo(new Totals(1, 7));
    }
}
