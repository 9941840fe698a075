package com.nivaro.velocity.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class TokenTest {
    private static final UUID CLUSTER_ID = new UUID(1, 2);
    private static final Token TOKEN = Token.of(CLUSTER_ID, Map.of(1, 10L, 4, 300L));

    @Provide
    Arbitrary<Map<Integer, Long>> offsets() {
        return Arbitraries.maps(
                        Arbitraries.integers().between(0, 40),
                        Arbitraries.longs().greaterOrEqual(0))
                .ofMaxSize(20);
    }

    @Property(seed = "1", tries = 300)
    void parsesItsOwnUrlSafeText(@ForAll("offsets") Map<Integer, Long> offsets) {
        Token token = Token.of(CLUSTER_ID, offsets);
        assertThat(token.toString()).matches("[A-Za-z0-9_-]+");
        assertThat(Token.parse(token.toString())).isEqualTo(token).hasSameHashCodeAs(token);
        assertThat(token.getOffsets()).isEqualTo(offsets);
    }

    @Property(seed = "2", tries = 300)
    void mergesToTheHigherOffsetOfEachPartition(
            @ForAll("offsets") Map<Integer, Long> left, @ForAll("offsets") Map<Integer, Long> right) {
        Token merged = Token.of(CLUSTER_ID, left).merge(Token.of(CLUSTER_ID, right));
        for (int partition = 0; partition <= 41; partition++) {
            assertThat(merged.getOffset(partition))
                    .isEqualTo(Math.max(left.getOrDefault(partition, 0L), right.getOrDefault(partition, 0L)));
        }
    }

    @Test
    void mergesToTheHigherOffsetOfEachTimeline() {
        long laterOffset = Timelines.getOffsetGap(0, Timelines.EPOCHS_PER_TIMELINE) + 7;
        Token merged = Token.of(CLUSTER_ID, Map.of(1, laterOffset - 1))
                .merge(TOKEN)
                .merge(Token.of(CLUSTER_ID, Map.of(1, 9L)))
                .merge(Token.of(CLUSTER_ID, Map.of(1, laterOffset)));

        assertThat(Token.parse(merged.toString())).isEqualTo(TOKEN.merge(Token.of(CLUSTER_ID, Map.of(1, laterOffset))));
        assertThat(merged.getOffsets()).isEqualTo(Map.of(1, laterOffset, 4, 300L));
        assertThat(merged.getEarlierTimelineOffset(1, laterOffset)).isEqualTo(10);
        assertThat(merged.getEarlierTimelineOffset(1, 10)).isZero();
    }

    @Test
    void keepsAnOffsetThatARollbackOfTwoDisksMayHaveLost() {
        long laterOffset = 10 + Timelines.MIN_FORK_DISTANCE;

        Token merged = createTokens(laterOffset, 9, laterOffset + 5, 10)
                .reduce(Token::merge)
                .orElseThrow();

        assertThat(listOffsets(Token.parse(merged.toString()))).containsExactly(10L, laterOffset + 5);
    }

    @Test
    void keepsEveryTimelineAndTheOffsetsBeforeTheLargestGaps() {
        long base = Timelines.getOffsetGap(0, Timelines.EPOCHS_PER_TIMELINE);
        long[] offsets = LongStream.range(0, 100)
                .map(index -> base + (index << 20) + index / 40 * Timelines.MIN_RESTART_GAP)
                .toArray();

        Token merged = createTokens(offsets).reduce(Token.of(CLUSTER_ID, Map.of(1, 10L)), Token::merge);

        assertThat(listOffsets(merged)).containsExactly(10L, offsets[39], offsets[79], offsets[99]);
    }

    @Test
    void combinesCloseOffsetsForOneRequest() {
        Token combined =
                Token.combineAll(createTokens(50, 7, 50, 8, 9, 21, 20, 51).toList());

        assertThat(listOffsets(combined)).hasSize(4).contains(9L, 21L, 51L);
    }

    @Test
    void keepsItsReleasedTextFormat() {
        assertThat(TOKEN).hasToString("AQEAAAAAAAAAAgAAAAAAAAACAQoErAKf7UZE");
    }

    @Test
    void rejectsEveryChangedCharacterAndEveryTruncation() {
        String text = TOKEN.toString();
        for (int index = 0; index < text.length(); index++) {
            String prefix = text.substring(0, index);
            assertInvalid(() -> Token.parse(prefix));
            for (char character = ' '; character <= 'z'; character++) {
                String changed = prefix + character + text.substring(index + 1);
                if (!changed.equals(text)) {
                    assertInvalid(() -> Token.parse(changed));
                }
            }
        }
    }

    @Test
    void rejectsCursorWithTheSameContent() {
        ByteWriter writer = OpaqueText.OUTCOME_CURSOR.beginEncoding();
        TOKEN.write(writer);
        String cursor = OpaqueText.OUTCOME_CURSOR.endEncoding(writer);
        assertInvalid(() -> Token.parse(cursor));
    }

    @Test
    void rejectsOffsetsOfAPartitionThatDoNotRise() {
        ByteWriter writer =
                OpaqueText.TOKEN.beginEncoding().writeLong(1).writeLong(2).writeBytes(new byte[] {2, 3, 9, 3, 9});
        String text = OpaqueText.TOKEN.endEncoding(writer);
        assertInvalid(() -> Token.parse(text));
    }

    @Test
    void rejectsAnotherClusterAndUnknownPartition() {
        List<NodeAddress> nodes = ClusterLayoutTest.createNodes(3);
        TOKEN.requireCluster(new ClusterLayout(CLUSTER_ID, 5, nodes));
        assertInvalid(() -> TOKEN.requireCluster(new ClusterLayout(CLUSTER_ID, 4, nodes)));
        assertInvalid(() -> TOKEN.requireCluster(new ClusterLayout(new UUID(1, 3), 5, nodes)));
        assertInvalid(() -> TOKEN.merge(Token.of(new UUID(1, 3), Map.of())));
    }

    private static void assertInvalid(Runnable action) {
        assertThat(catchThrowableOfType(VelocityException.class, action::run).getCode())
                .isEqualTo(ErrorCode.INVALID_TOKEN);
    }

    private static Stream<Token> createTokens(long... offsets) {
        return LongStream.of(offsets).mapToObj(offset -> Token.of(CLUSTER_ID, Map.of(1, offset)));
    }

    private static List<Long> listOffsets(Token token) {
        List<Long> offsets = new ArrayList<>();
        token.forEachOffset((partition, offset) -> offsets.add(offset));
        return offsets;
    }
}
