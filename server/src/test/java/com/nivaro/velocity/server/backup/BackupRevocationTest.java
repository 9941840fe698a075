package com.nivaro.velocity.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.Credential;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.BackupStep;
import com.nivaro.velocity.protocol.frame.BackupTicket;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Hello;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.RawConnection;
import com.nivaro.velocity.server.network.ChannelStreams;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("extended")
final class BackupRevocationTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void closesAndRefusesOnlyTheDownloadsOfAChangedCredential(boolean isRemoved, @TempDir Path directory)
            throws IOException {
        Credential operator = Credential.generate();
        Credential contractor = Credential.generate();
        String operatorLine = formatLine("operator", operator, "*=admin");
        Path credentialsFile = Files.writeString(
                directory.resolve("credentials"), operatorLine + formatLine("contractor", contractor, "*=admin"));
        try (var cluster = new InProcessCluster(directory, "credentials_file: credentials\nallow_plaintext: true\n")) {
            cluster.startAllNodes();
            int port = cluster.getPort(1);
            var operatorTicket = new BackupTicket(1, 1);
            var contractorTicket = new BackupTicket(2, 2);
            retainTwoPartitions(port, operator, operatorTicket);
            retainTwoPartitions(port, contractor, contractorTicket);

            try (Socket download = openDownload(port, contractorTicket, 0)) {
                assertThat(RawConnection.readResponse(download).readByte()).isEqualTo(Responses.STATUS_OK);
                Files.writeString(
                        credentialsFile,
                        operatorLine + (isRemoved ? "" : formatLine("contractor", contractor, "*=read")));
                // The read times out unless the node closes the connection before its own idle timeout.
                download.setSoTimeout(ChannelStreams.TIMEOUT_MILLIS * 5 / 6);
                download.getInputStream().transferTo(OutputStream.nullOutputStream());
            }
            try (Socket download = openDownload(port, contractorTicket, 1)) {
                assertThat(RawConnection.readResponse(download).readByte())
                        .isEqualTo(ErrorCode.UNAUTHENTICATED.getWireCode());
            }
            try (Socket download = openDownload(port, operatorTicket, 1)) {
                assertThat(RawConnection.readResponse(download).readByte()).isEqualTo(Responses.STATUS_OK);
            }
        }
    }

    private static String formatLine(String name, Credential credential, String grant) {
        return "%s %s %s\n".formatted(name, Credential.computeHash(credential.getSecret()), grant);
    }

    private static void retainTwoPartitions(int port, Credential credential, BackupTicket ticket) {
        try (VelocityClient client = VelocityClient.builder()
                .servers("127.0.0.1:" + port)
                .credential(credential)
                .timeout(TIMEOUT)
                .build()) {
            // A current read of each partition waits for its election.
            client.readClusterTimeAsync(TIMEOUT).join();
            for (BackupStep step : BackupStep.values()) {
                client.runBackupStepAsync(ticket, step, List.of(1, 1), TIMEOUT).join();
            }
        }
    }

    private static Socket openDownload(int port, BackupTicket ticket, int partition) throws IOException {
        ByteWriter hello = new ByteWriter();
        int prefixOffset = FrameType.HELLO.beginFrame(hello);
        new Hello(Hello.Role.BACKUP, 0).write(hello);
        ticket.write(hello).writeVarLong(partition).endLengthPrefix(prefixOffset);
        return RawConnection.openSocket(port, hello);
    }
}
