package com.nivaro.velocity.storage.history.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class FingerprinterTest {
    private static final String CARD = "4111111111111111";
    private static final String UUID_V7 = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f";

    private final Fingerprinter fingerprinter = Fingerprinter.createRandom(new Random(1), 15);

    @Test
    void keepsTheStoredFormat() {
        assertThat(List.of(
                        computeFingerprint(createEventKey(1, UUID_V7, CARD)),
                        computeFingerprint(RecordKeys.createFeedKey(1, 17)),
                        computeFingerprint(RecordKeys.createOutcomeKey(pack("k"), 0, 2))))
                .containsExactly(351191231672505L, 1964762338462025L, 880059273207239L);
    }

    @Test
    void takesTheRoutingBitsFromTheKeyThatSelectsThePartition() {
        byte[] card = pack(CARD);
        long expected = ClusterLayout.findPartition(card, 0, card.length, 15 * 256) % 256;
        for (int streamId : new int[] {1, 300}) {
            for (String id : List.of(UUID_V7, "123", "charge-1", "x".repeat(200))) {
                byte[] key = createEventKey(streamId, id, CARD);
                assertThat(computeFingerprint(key) % 256).isEqualTo(expected);
                byte[] answerKey = RecordKeys.writeAnswerKey(key, 0, key.length, new ByteWriter())
                        .toByteArray();
                assertThat(computeFingerprint(answerKey) % 256).isEqualTo(expected);
            }
            assertThat(computeFingerprint(RecordKeys.createStateKey(streamId, card, 0, card.length)) % 256)
                    .isEqualTo(expected);
        }
        assertThat(computeFingerprint(RecordKeys.createBindingKey(card, 0, card.length)) % 256)
                .isEqualTo(expected);
    }

    @Test
    void spreadsTheEventsOfOneCardEvenly() {
        int[] counts = new int[16];
        for (int id = 0; id < 16_000; id++) {
            counts[(int) (computeFingerprint(createEventKey(1, "" + id, CARD)) >>> (Fingerprinter.BITS - 4))]++;
        }
        assertThat(Arrays.stream(counts)).allMatch(count -> count > 850 && count < 1150);
    }

    @Test
    void givesSixteenFeedKeysOneFingerprint() {
        for (long index = 0; index < 600; index++) {
            boolean isSame = computeFingerprint(RecordKeys.createFeedKey(1, index))
                    == computeFingerprint(RecordKeys.createFeedKey(1, index + 1));
            assertThat(isSame).isEqualTo(index % 16 != 15);
        }
    }

    @Test
    void dependsOnTheRandomKey() {
        byte[] key = createEventKey(1, UUID_V7, CARD);
        assertThat(Fingerprinter.createRandom(new Random(2), 15).computeFingerprint(key, 0, key.length))
                .isNotEqualTo(computeFingerprint(key));
    }

    @Test
    void readsTheTimeOfOnlyVersion7Ids() {
        assertThat(findIdTime(createEventKey(1, UUID_V7, CARD))).isEqualTo(0x017f22e279b0L);
        assertThat(findIdTime(createEventKey(300, UUID_V7, CARD))).isEqualTo(0x017f22e279b0L);
        for (String id : List.of(UUID_V7.replace("-7", "-4"), UUID_V7.replace("-9", "-c"), "charge-1")) {
            assertThat(findIdTime(createEventKey(1, id, CARD))).isEqualTo(Fingerprinter.NO_ID_TIME);
        }
    }

    @Test
    void readsOnlyTheBytesOfAnyKey() {
        var random = new SplittableRandom(1);
        for (int i = 0; i < 50_000; i++) {
            byte[] array = new byte[40];
            random.nextBytes(array);
            int length = random.nextInt(30);
            byte[] key = Arrays.copyOfRange(array, 5, 5 + length);
            assertThat(fingerprinter.computeFingerprint(array, 5, length))
                    .isEqualTo(computeFingerprint(key))
                    .isBetween(0L, Fingerprinter.END - 1);
            assertThat(Fingerprinter.findIdTime(array, 5, length)).isEqualTo(findIdTime(key));
        }
    }

    static byte[] createEventKey(int streamId, String id, String card) {
        byte[] identity =
                new ByteWriter().writeBytes(pack(id)).writeBytes(pack(card)).toByteArray();
        return RecordKeys.createEventKey(streamId, identity, 0, identity.length);
    }

    private static byte[] pack(String text) {
        var writer = new ByteWriter();
        PackedText.write(writer, text);
        return writer.toByteArray();
    }

    private long computeFingerprint(byte[] key) {
        return fingerprinter.computeFingerprint(key, 0, key.length);
    }

    private static long findIdTime(byte[] key) {
        return Fingerprinter.findIdTime(key, 0, key.length);
    }
}
