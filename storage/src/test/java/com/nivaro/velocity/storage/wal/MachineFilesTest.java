package com.nivaro.velocity.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.raft.log.MachineIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MachineFilesTest {
    private static final String FIRST_ID = "0123456789abcdef0123456789abcdef\n";
    private static final String SECOND_ID = "1123456789abcdef0123456789abcdef\n";
    private static final String FIRST_UUID = "ec2a1b2c-0000-4000-8000-00000000000a\n";
    private static final String SECOND_UUID = "ec2a1b2c-0000-4000-8000-00000000000b\n";

    @TempDir
    Path directory;

    @Test
    void comparesProductUuidsBeforeMachineIds() throws IOException {
        MachineIdentity first = readIdentity(FIRST_ID, FIRST_UUID);
        assertThat(first.differsFrom(readIdentity(FIRST_ID, SECOND_UUID))).isTrue();
        assertThat(first.differsFrom(readIdentity(SECOND_ID, FIRST_UUID))).isFalse();
        assertThat(first.differsFrom(readIdentity(SECOND_ID, ""))).isTrue();
        assertThat(first.differsFrom(readIdentity(FIRST_ID, ""))).isFalse();
        assertThat(first.differsFrom(MachineIdentity.UNKNOWN)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "uninitialized\n",
                "00000000-0000-0000-0000-000000000000\n",
                "FFFFFFFF-FFFF-FFFF-FFFF-FFFFFFFFFFFF\n"
            })
    void ignoresPlaceholders(String content) throws IOException {
        assertThat(readIdentity(content, content)).isEqualTo(MachineIdentity.UNKNOWN);
    }

    @Test
    void ignoresMissingAndUnreadableFiles() {
        assertThat(new MachineFiles(directory.resolve("missing"), directory).readIdentity())
                .isEqualTo(MachineIdentity.UNKNOWN);
    }

    private MachineIdentity readIdentity(String machineId, String productUuid) throws IOException {
        return new MachineFiles(
                        Files.writeString(directory.resolve("machine-id"), machineId),
                        Files.writeString(directory.resolve("product_uuid"), productUuid))
                .readIdentity();
    }
}
