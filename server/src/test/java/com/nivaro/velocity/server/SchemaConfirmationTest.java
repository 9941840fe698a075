package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.Responses;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SchemaConfirmationTest {
    @Test
    void refusesAnUnknownNameOnlyWithAMajorityOfTheMetadataGroup(@TempDir Path directory) throws Exception {
        try (InProcessCluster cluster = new InProcessCluster(directory, "");
                HttpClient http = HttpClient.newHttpClient()) {
            cluster.startAllNodes();
            cluster.stopNode(3);
            assertThat(pingMetadataGroup(cluster.getPort(1), 60_000)).isEqualTo(Responses.STATUS_OK);
            assertThat(pingMetadataGroup(cluster.getPort(2), 60_000)).isEqualTo(Responses.STATUS_OK);
            String streams = "http://127.0.0.1:%s/v1/streams".formatted(cluster.getHttpPort(1));
            assertThat(readBody(http, streams + "/logins/keys/user/u1?timeout_ms=60000"))
                    .contains("unknown_stream");

            cluster.stopNode(2);
            assertThat(pingMetadataGroup(cluster.getPort(1), 300)).isEqualTo(ErrorCode.NO_QUORUM.getWireCode());
            assertThat(readBody(http, streams + "/logins/keys/user/u1?timeout_ms=300"))
                    .contains("no_quorum");
            assertThat(readBody(http, streams)).contains("no_quorum");
        }
    }

    private static String readBody(HttpClient http, String url) throws IOException, InterruptedException {
        return http.send(HttpRequest.newBuilder(URI.create(url)).build(), HttpResponse.BodyHandlers.ofString())
                .body();
    }

    /** Returns the status of the response. */
    private static int pingMetadataGroup(int port, long timeoutMillis) throws IOException {
        try (Socket socket = RawConnection.openSocket(port, RawConnection.createClientHello())) {
            RawConnection.readFrame(socket);
            ByteWriter ping = new ByteWriter();
            int prefixOffset = FrameType.PING.beginFrame(ping);
            ping.writeVarLong(7).writeVarLong(ClusterLayout.METADATA_PARTITION).writeVarLong(timeoutMillis);
            ping.endLengthPrefix(prefixOffset);
            socket.getOutputStream().write(ping.toByteArray());
            return RawConnection.readResponse(socket).readByte();
        }
    }
}
