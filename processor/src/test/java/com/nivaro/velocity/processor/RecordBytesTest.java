package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Window files hold the bytes of records, so their layout and the assignment of columns to sections must not change. */
class RecordBytesTest {
    private static final int RECORDS_CHUNK = 5;
    private static final long NOW = 1_800_000_000_000L;
    private static final Requests REQUESTS = new Requests(Schema.parse("""
            streams:
              charges:
                fields: {card: string, shop: string, amount: int}
                primary_key: card
                local_keys: {card_shop: [card, shop]}
                aggregates:
                  card:
                    count_5m: {function: count, window: 5m}
                    count_7d: {function: count, window: 7d, resolution: 1d}
                    mean_30d: {function: avg, field: amount, window: 30d, resolution: 1d}
                    spread_7d: {function: stddev, field: amount, window: 7d, resolution: 1d}
                    largest: {function: max, field: amount, window: month, time_zone: UTC}
                    shops: {function: count_distinct, field: shop, window: 7d, resolution: 1h}
                  card_shop:
                    last_time: {function: last, field: time, window: 90d}
                    last_shop: {function: last, field: shop, window: 90d}
                    first_amount: {function: first, field: amount, window: lifetime}
            """, "records.yaml"), 0);

    @Test
    void writesTheStoredLayout() {
        try (TestReplica replica = new TestReplica(REQUESTS.schema(), 0, 1, 1)) {
            replica.activateThirdLevel(NOW);
            for (int day = 0; day < 2; day++) {
                long time = NOW - day * 86_400_000L;
                byte[] body =
                        REQUESTS.encodeAppend("e" + day, "c", time, Map.of("shop", "s", "amount", 100 + 200 * day));
                replica.executeWrite(FrameType.APPEND, body, NOW);
            }
            replica.getState().requestWindowSnapshot();
            while (replica.getState().sweep()) {
                Thread.onSpinWait();
            }
            assertThat(replica.beginCheckpoint().windowChunks().stream()
                            .filter(chunk -> chunk[0] == RECORDS_CHUNK)
                            .map(HexFormat.of()::formatHex))
                    .containsExactly(
                            "050000020463460000010080ec366b00202c010100010020a1070020000473020002006151003100ff905f0100a08601"
                                    + "030002006151001102ff012c01000290010400010000505c18a3011001",
                            "05000104046304731c0000010000505c18a30100020004730100010000f43513a301202c01");
        }
    }
}
