package com.nivaro.velocity.raft.quorum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConfigurationTest {
    private static final List<String> ZONES = List.of("a", "b", "c");

    @Test
    void needsAMajorityOfEachHalfWhileJoint() {
        Configuration joint = new Configuration(2, listMembers(4, 2, 3), listMembers(1, 2, 3));

        assertThat(joint.isCommitQuorum(getMask(joint, 2, 3))).isTrue();
        assertThat(joint.isCommitQuorum(getMask(joint, 1, 4, 2))).isTrue();
        assertThat(joint.isMajority(getMask(joint, 1, 2))).isFalse();
        assertThat(joint.isMajority(getMask(joint, 4, 2))).isFalse();
        assertThat(joint.isMajority(getMask(joint, 1, 4))).isFalse();
    }

    @Test
    void needsTwoZonesInEachHalfToCommit() {
        Configuration joint = new Configuration(2, listMembers(1, 4, 2), listMembers(1, 2, 3));

        assertThat(joint.isMajority(getMask(joint, 1, 4, 3))).isTrue();
        assertThat(joint.isCommitQuorum(getMask(joint, 1, 4, 3))).isFalse();
    }

    @Test
    void decodesItsEncodingAndRejectsEveryTruncation() {
        byte[] encoded = new Configuration(7, listMembers(4, 5, 6), listMembers(1, 2, 3)).encode();

        assertThat(Configuration.decode(encoded).encode()).isEqualTo(encoded);
        for (int length = 0; length < encoded.length; length++) {
            byte[] truncated = Arrays.copyOf(encoded, length);
            assertThatThrownBy(() -> Configuration.decode(truncated)).isInstanceOf(MalformedDataException.class);
        }
    }

    private static List<Member> listMembers(int... nodeIds) {
        return IntStream.of(nodeIds)
                .mapToObj(nodeId -> new Member(nodeId, ZONES.get((nodeId - 1) % ZONES.size())))
                .toList();
    }

    private static int getMask(Configuration configuration, int... nodeIds) {
        return IntStream.of(nodeIds).map(configuration::getMask).sum();
    }
}
