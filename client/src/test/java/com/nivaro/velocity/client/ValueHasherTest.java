package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.HashKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueHasherTest {
    private static final HashKey KEY = new HashKey("s", 0x0706050403020100L, 0x0f0e0d0c0b0a0908L);

    /** The input is the bytes 0, 1, 2 and so on. The expected values are from {@code openssl mac SIPHASH}. */
    @ParameterizedTest
    @CsvSource({
        "0, a3817f04ba25a8e66df67214c7550293",
        "1, da87c1d86b99af44347659119b22fc45",
        "8, 3b62a9ba6258f5610f83e264f31497b4",
        "9, 264499060ad9baabc47f8b02bb6d71ed",
        "15, 5493e99933b0a8117e08ec0f97cfc3d9",
        "63, 5150d1772f50834a503e069a973fbd7c"
    })
    void computesSipHash(int length, String expectedHash) {
        byte[] input = new byte[64];
        for (int index = 0; index < input.length; index++) {
            input[index] = (byte) index;
        }
        assertThat(SipHash128.computeHash(KEY.low(), KEY.high(), input, length)
                        .toString()
                        .replace("-", ""))
                .isEqualTo(expectedHash);
    }

    /** Stored data depends on this value: the SipHash of the bytes 42 41 11 11 11 11 11 11 11. */
    @Test
    void hashesTheTextEncodingAndAcceptsPrintedHashes() {
        ValueHasher hasher = new ValueHasher("s");
        assertThatThrownBy(() -> hasher.computeHash("card", "1")).hasMessageContaining("no role on stream 's'");
        hasher.setKey(KEY);
        String hash = hasher.computeHash("card", "4111111111111111");
        assertThat(hash.replace("-", "")).isEqualTo("57a38db89dad9f563f267d5056fba645");
        assertThat(hasher.computeHash("card", ValueHasher.formatHash(hash))).isEqualTo(hash);
        assertThat(hasher.computeHash("card", hash)).isNotEqualTo(hash);
        assertThatThrownBy(() -> hasher.computeHash("card", "hash:4111")).hasMessageNotContaining("4111");
        assertThatThrownBy(() -> hasher.computeHash("card", "4".repeat(257))).hasMessageContaining("1 to 256");
    }
}
