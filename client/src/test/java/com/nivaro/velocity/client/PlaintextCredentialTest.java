package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test listens on an address of this machine that is not loopback. */
@Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PlaintextCredentialTest {
    private final Credential credential = Credential.generate();
    private ServerSocket listener;

    @BeforeEach
    void startListening() throws IOException {
        Optional<InetAddress> address = NetworkInterface.networkInterfaces()
                .flatMap(NetworkInterface::inetAddresses)
                .filter(candidate -> candidate instanceof Inet4Address && !candidate.isLoopbackAddress())
                .findFirst();
        listener = new ServerSocket(0, 50, address.orElse(InetAddress.getLoopbackAddress()));
        assumeTrue(address.isPresent(), "the machine has only loopback addresses");
    }

    @AfterEach
    void stopListening() throws IOException {
        listener.close();
    }

    @Test
    void sendsNothingWithoutTls() throws IOException {
        assertThatThrownBy(() -> createBuilder(credential).connect()).hasMessageContaining("has no TLS");
        assertThatThrownBy(() -> createBuilder(credential).initializeCluster()).hasMessageContaining("has no TLS");
        try (Socket socket = listener.accept()) {
            assertThat(socket.getInputStream().readAllBytes()).isEmpty();
        }
    }

    @Test
    void sendsCredentialThatAllowsPlaintext() throws IOException {
        VelocityClient client = createBuilder(credential.allowPlaintext()).build();
        try (client;
                Socket socket = listener.accept()) {
            byte[] hello =
                    socket.getInputStream().readNBytes(socket.getInputStream().read() + 3);
            assertThat(new String(hello, StandardCharsets.ISO_8859_1)).contains(credential.getSecret());
        }
    }

    private VelocityClientBuilder createBuilder(Credential clientCredential) {
        return VelocityClient.builder()
                .servers(listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort())
                .credential(clientCredential);
    }
}
