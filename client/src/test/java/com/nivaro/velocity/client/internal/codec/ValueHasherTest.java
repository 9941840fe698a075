package com.nivaro.velocity.client.internal.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.hashing.HashAlgorithm;
import com.nivaro.velocity.protocol.hashing.HashKey;
import com.nivaro.velocity.protocol.hashing.StreamHashing;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueHasherTest {
    private static final HashKey KEY = new HashKey("s", 0x0706050403020100L, 0x0f0e0d0c0b0a0908L);

    private static final int PREFIX_LENGTH = 3;

    private static byte[] prependBytes(byte[] input) {
        return new ByteWriter()
                .writeBytes(new byte[PREFIX_LENGTH])
                .writeBytes(input)
                .toByteArray();
    }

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
        assertThat(SipHash128.computeHash(KEY.low(), KEY.high(), prependBytes(input), PREFIX_LENGTH, length)
                        .toString()
                        .replace("-", ""))
                .isEqualTo(expectedHash);
    }

    /** The examples of RFC 4493, section 4. */
    @ParameterizedTest
    @CsvSource({
        "0, bb1d6929e95937287fa37d129b756746",
        "16, 070a16b46b4d4144f79bdd9dd04a287c",
        "40, dfa66747de9ae63030ca32611497c827",
        "64, 51f0bebf7e3b9d92fc49741779363cfe"
    })
    void computesAesCmac(int length, String expectedHash) {
        byte[] input = HexFormat.of()
                .parseHex("6bc1bee22e409f96e93d7e117393172aae2d8a571e03ac9c9eb76fac45af8e51"
                        + "30c81c46a35ce411e5fbc1191a0a52eff69f2445df4f9b17ad2b417be66c3710");
        AesCmac mac = new AesCmac(new HashKey("s", 0xa6d2ae2816157e2bL, 0x3c4fcf098815f7abL));
        assertThat(mac.computeHash(prependBytes(input), PREFIX_LENGTH, length)
                        .toString()
                        .replace("-", ""))
                .isEqualTo(expectedHash);
    }

    /** Stored data depends on these values: {@code openssl mac} of the bytes 42 41 11 11 11 11 11 11 11. */
    @ParameterizedTest
    @CsvSource({
        "SIPHASH, hash:57a38db8-9dad-9f56-3f26-7d5056fba645",
        "AES_CMAC, hash:0000002a:9b9c89a9-3e56-4998-b9bd-04af37a1d8bc"
    })
    void hashesTheTextEncodingAndAcceptsPrintedHashes(HashAlgorithm algorithm, String expectedHash) {
        ValueHasher hasher = new ValueHasher("s", () -> {});
        assertThatThrownBy(() -> hasher.encodeValue("card", "1")).hasMessageContaining("no role on stream 's'");
        hasher.updateHashing(new StreamHashing("s", algorithm, 42, KEY, List.of()), true);
        String hash = hasher.encodeValue("card", "4111111111111111");
        assertThat(hasher.formatHash(hash)).isEqualTo(expectedHash);
        ByteWriter body = new ByteWriter().writeByte(7);
        hasher.writeValue(body, "card", "4111111111111111");
        assertThat(HexFormat.of().formatHex(body.toByteArray())).isEqualTo("0741" + hash.replace("-", ""));
        assertThat(hasher.encodeValue("card", expectedHash)).isEqualTo(hash);
        assertThat(hasher.encodeValue("card", hash)).isNotEqualTo(hash);
        assertThatThrownBy(() -> hasher.encodeValue("card", "hash:0000002b:" + hash))
                .hasMessageContaining("another stream or cluster");
        assertThatThrownBy(() -> hasher.encodeValue("card", "hash:4111")).hasMessageNotContaining("4111");
        assertThatThrownBy(() -> hasher.encodeValue("card", "4".repeat(257))).hasMessageContaining("1 to 256");
    }
}
