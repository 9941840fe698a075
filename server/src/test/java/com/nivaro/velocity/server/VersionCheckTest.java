package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.server.config.ChecksummedFile;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 gets connections of another protocol version, and node 2 starts on files of another format version. */
@Tag("extended")
final class VersionCheckTest {
    private static final byte OTHER_VERSION = 99;

    /** After the length prefix, the frame type and the magic number. */
    private static final int HELLO_VERSION_OFFSET = 9;

    @TempDir
    static Path directory;

    private static InProcessCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new InProcessCluster(directory, "");
        cluster.startAllNodes();
        cluster.stopNode(2);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource
    void refusesAnotherProtocolVersionAndNamesBoth(Hello.Role role) throws IOException {
        ByteWriter hello = new ByteWriter();
        int prefixOffset = FrameType.HELLO.beginFrame(hello);
        new Hello(role, 0).write(hello);
        hello.endLengthPrefix(prefixOffset);
        hello.getArray()[HELLO_VERSION_OFFSET] = OTHER_VERSION;
        try (Socket socket = RawConnection.openSocket(cluster.getPort(1), hello)) {
            ByteReader response = RawConnection.readResponse(socket);
            assertThat(response.readByte()).isEqualTo(ErrorCode.INCOMPATIBLE.getWireCode());
            assertThat(response.readString())
                    .isEqualTo("protocol version 99 is not supported; this node speaks version "
                            + (role == Hello.Role.PEER ? 5 : 1));
            assertThat(socket.getInputStream().read()).isNegative();
        }
    }

    /** Clients of 0.1.0 and 0.2.0 send at most a credential, which is empty here. */
    @ParameterizedTest
    @ValueSource(strings = {"", "00", "0001", "000001", "000100"})
    void refusesAClientWithoutTheRequiredFlags(String credentialAndFlags) throws IOException {
        ByteWriter hello = new ByteWriter();
        int prefixOffset = FrameType.HELLO.beginFrame(hello);
        new Hello(Hello.Role.CLIENT, 0).write(hello);
        hello.writeBytes(HexFormat.of().parseHex(credentialAndFlags)).endLengthPrefix(prefixOffset);
        try (Socket socket = RawConnection.openSocket(cluster.getPort(1), hello)) {
            ByteReader response = RawConnection.readResponse(socket);
            assertThat(response.readByte()).isEqualTo(ErrorCode.INCOMPATIBLE.getWireCode());
            assertThat(response.readString()).contains("older than release 0.3.0", "rebuild the application");
            assertThat(socket.getInputStream().read()).isNegative();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"identity", "metadata"})
    void refusesAFileOfAnotherFormatVersion(String name) throws IOException {
        Path file = directory.resolve("data-2").resolve(name);
        byte[] original = Files.readAllBytes(file);
        ByteWriter content = new ByteWriter().writeByte(OTHER_VERSION);
        content.writeBytes(original, 1, original.length - 1 - Integer.BYTES);
        assertStartIsRefused(file, ChecksummedFile.appendChecksum(content));
    }

    @Test
    void refusesALogOfAnotherFormatVersion() throws IOException {
        List<Path> segments;
        try (Stream<Path> files = Files.list(directory.resolve("data-2/wal"))) {
            segments = files.sorted().toList();
        }
        for (Path segment : segments) {
            byte[] bytes = Files.readAllBytes(segment);
            if (bytes.length > 0 && LittleEndian.getInt(bytes, Integer.BYTES) != 0) {
                assertStartIsRefused(segment, changeFirstGroupVersion(bytes));
                return;
            }
        }
        throw new AssertionError("no segment has a group: " + segments);
    }

    /** A group's header is a checksum and 36 bytes, of which the first four are the version. */
    private static byte[] changeFirstGroupVersion(byte[] segment) {
        segment[Integer.BYTES] = OTHER_VERSION;
        ByteWriter header = new ByteWriter();
        header.writeBytes(segment, Integer.BYTES, 36);
        System.arraycopy(ChecksummedFile.appendChecksum(header), 36, segment, 0, Integer.BYTES);
        return segment;
    }

    private static void assertStartIsRefused(Path file, byte[] content) throws IOException {
        byte[] original = Files.readAllBytes(file);
        Files.write(file, content);
        assertThatThrownBy(() -> cluster.startNode(2))
                .hasMessageFindingMatch("has format version 99, but this release reads (version )?\\d");
        assertThat(Files.readAllBytes(file)).as("the refused file is unchanged").isEqualTo(content);
        Files.write(file, original);
        cluster.startNode(2);
        cluster.stopNode(2);
    }
}
