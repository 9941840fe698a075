package com.nivaro.velocity.peers.hazelcast;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.testkit.peer.PeerClient.Charge;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CardWindowTest {
    @Test
    void countsEachIdOnceAndKeepsFiveMinutes() {
        CardWindow window = new CardWindow();
        for (int second = 0; second < 2000; second++) {
            Charge charge = new Charge(new UUID(7, second), 1, 1, 3, second * 1000L);
            window.addCharge(charge);
            window.addCharge(charge);

            int expectedCount = Math.min(second + 1, 300);
            assertThat(window.getCount()).isEqualTo(expectedCount);
            assertThat(window.getSpend()).isEqualTo(3L * expectedCount);
        }
    }
}
