package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.Responses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node cannot tell a request of {@code cluster init} that has waited in its socket from a caller whose clock is behind. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DelayedInitializationTest {
    private static final String CLOCK_REFUSAL = "the clocks of nodes [1, 2, 3] differ from the caller's";
    private static final Duration REFUSAL_DELAY = Duration.ofMillis(1_100);

    @Test
    void repeatsARequestWhoseRefusalWasDelayed() throws Exception {
        assertThat(initializeCluster(List.of(false, true))).isTrue();
    }

    @Test
    void reportsTheSecondRefusal() {
        assertThatThrownBy(() -> initializeCluster(List.of(false, false))).hasMessage(CLOCK_REFUSAL);
    }

    private static boolean initializeCluster(List<Boolean> acceptances) throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            new Thread(() -> acceptances.forEach(isAccepted -> answerRequest(listener, isAccepted))).start();
            return VelocityClient.builder()
                    .servers("127.0.0.1:" + listener.getLocalPort())
                    .timeout(Duration.ofSeconds(30))
                    .initializeCluster();
        }
    }

    private static void answerRequest(ServerSocket listener, boolean isAccepted) {
        try (Socket socket = listener.accept()) {
            ByteWriter answer = new ByteWriter();
            if (isAccepted) {
                Responses.writeAnswer(answer, 0, writer -> writer.writeBoolean(true));
            } else {
                Thread.sleep(REFUSAL_DELAY.toMillis());
                Responses.writeError(answer, 0, ErrorCode.INVALID_INPUT, CLOCK_REFUSAL);
            }
            socket.getOutputStream().write(answer.toByteArray());
            socket.getInputStream().readAllBytes();
        } catch (IOException | InterruptedException failure) {
            throw new IllegalStateException(failure);
        }
    }
}
