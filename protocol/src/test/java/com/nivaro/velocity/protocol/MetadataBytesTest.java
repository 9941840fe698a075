package com.nivaro.velocity.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The encoding of {@link MetadataState}. Release 0.3.0 wrote {@code metadata-bytes.csv}, which must never change. */
class MetadataBytesTest {
    private static final List<NodeAddress> NODES = IntStream.rangeClosed(1, 3)
            .mapToObj(id -> new NodeAddress(id, "z" + id, "h", id))
            .toList();
    private static final MetadataState BASE = MetadataState.createInitial(
                    new ClusterLayout(new UUID(1, 2), 2, NODES), "")
            .withSchemas(
                    List.of(new SchemaSource("a", false, new byte[] {7}), new SchemaSource("b", true, new byte[] {8})))
            .withFeatureLevels(FeatureLevels.createFinalized(2));

    private static final MetadataSection<String> NAME =
            new MetadataSection<>(1000, "", ByteReader::readString, (name, writer) -> writer.writeString(name));
    private static final MetadataSection<Long> COUNT =
            new MetadataSection<>(1001, 0L, ByteReader::readVarLong, (count, writer) -> writer.writeVarLong(count));

    /** Each member that the encoding of level 2 omits at the end of the buffer, alone and together. */
    enum Example {
        PLAIN(BASE),
        FINALIZING(BASE.withFeatureLevels(new FeatureLevels(2, 3))),
        BACKUP(BASE.withLastBackup(new LastBackup(5, 6))),
        INHERITED_MAX_AGE(BASE.withLastBackup(new LastBackup(5, 6, 4))),
        RESTORED(BASE.withServiceHistory(
                ServiceHistory.createRestored(2, new RestoreOrigin(true, false, true, false, 9)))),
        REGISTERED(BASE.withRegistrations(List.of(new SourceRegistration(1, "n", "v")))),
        EVERY_MEMBER(RESTORED.state
                .withVersion(300)
                .withInitialMembersChecksum(-5)
                .withPlacement(BASE.layout(), List.of(new PlannedMove(PlannedMove.Kind.REPLICA, 1, 2, 3)))
                .withRemovedNodeIds(List.of(4))
                .withFormerAddresses(List.of(new NodeAddress(1, "z1", "g", 8)))
                .withLastBackup(new LastBackup(5, 6, 4))
                .withRegistrations(REGISTERED.state.registrations()));

        @SuppressWarnings("ImmutableEnumChecker")
        final MetadataState state;

        Example(MetadataState state) {
            this.state = state;
        }
    }

    @ParameterizedTest
    @CsvFileSource(resources = "/metadata-bytes.csv")
    void keepsTheBytesOfTheSecondLevel(Example example, String expectedHex) {
        assertThat(HexFormat.of().formatHex(encodeState(example.state))).isEqualTo(expectedHex);
        assertThat(encodeState(MetadataState.read(new ByteReader(HexFormat.of().parseHex(expectedHex)))))
                .isEqualTo(encodeState(example.state));
    }

    @ParameterizedTest
    @EnumSource
    void appendsSectionsAfterEveryPositionalMember(Example example) {
        MetadataState plain = example.state.withFeatureLevels(FeatureLevels.createFinalized(3));
        byte[] encoded = encodeState(plain.withSection(COUNT, 5L).withSection(NAME, "n"));

        MetadataState decoded = MetadataState.read(new ByteReader(encoded)).withVersion(plain.version());

        assertThat(encoded).startsWith(encodeState(plain));
        assertThat(decoded.getSection(COUNT)).isEqualTo(5);
        assertThat(decoded.getSection(NAME)).isEqualTo("n");
        assertThat(encodeState(decoded)).isEqualTo(encoded);
        assertThat(encodeState(decoded.withSection(COUNT, 0L).withSection(NAME, "")))
                .as("with default values")
                .isEqualTo(encodeState(plain));
    }

    @Test
    void refusesASectionBeforeTheThirdLevelIsActive() {
        assertThat(Example.FINALIZING.state.getSection(COUNT)).isZero();
        assertThatThrownBy(() -> Example.FINALIZING.state.withSection(COUNT, 5L))
                .hasMessage("metadata with activeLevel=2 cannot have the sections [1001]");
    }

    private static byte[] encodeState(MetadataState state) {
        ByteWriter writer = new ByteWriter();
        state.write(writer);
        return writer.toByteArray();
    }
}
