package com.nivaro.velocity.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;

/** Kafka's clients log in when they are created. This module's class path has no broker, which would supply libraries. */
final class OAuthLoginTest {
    private static final String ALLOWED_URLS_PROPERTY = "org.apache.kafka.sasl.oauthbearer.allowed.urls";

    @Test
    void obtainsATokenFromAnIdentityProvider() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        List<String> requests = new CopyOnWriteArrayList<>();
        HttpServer provider = HttpServer.create(new InetSocketAddress(loopback, 0), 0, "/token", exchange -> {
            try (exchange) {
                requests.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
                byte[] body =
                        "{\"access_token\": \"%s\"}".formatted(createToken()).getBytes(UTF_8);
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        provider.start();
        String url = "http://127.0.0.1:%s/token".formatted(provider.getAddress().getPort());
        System.setProperty(ALLOWED_URLS_PROPERTY, url);
        try (ServerSocket broker = new ServerSocket(0, 1, loopback)) {
            Map<String, String> properties = Map.of(
                    "bootstrap.servers", "127.0.0.1:" + broker.getLocalPort(),
                    "security.protocol", "SASL_PLAINTEXT",
                    "sasl.mechanism", "OAUTHBEARER",
                    "sasl.jaas.config", "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required;",
                    "sasl.login.callback.handler.class",
                            "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler",
                    "sasl.oauthbearer.token.endpoint.url", url,
                    "sasl.oauthbearer.client.credentials.client.id", "velocity",
                    "sasl.oauthbearer.client.credentials.client.secret", "test-secret");
            var options =
                    new ConnectorOptions(properties, List.of("charges"), "group", "dead", null, false, false, false);
            Admin.create(options.createClientConfig()).close(Duration.ZERO);
            assertThat(options.listUnknownProperties()).isEmpty();
        } finally {
            System.clearProperty(ALLOWED_URLS_PROPERTY);
            provider.stop(0);
        }
        assertThat(requests).singleElement().asString().contains("grant_type=client_credentials");
    }

    /** Only a broker verifies the signature. */
    private static String createToken() {
        long nowSeconds = Instant.now().getEpochSecond();
        String claims = "{\"sub\": \"velocity\", \"iat\": %s, \"exp\": %s}".formatted(nowSeconds, nowSeconds + 3_600);
        return String.join(".", encodePart("{\"alg\": \"RS256\"}"), encodePart(claims), encodePart("signature"));
    }

    private static String encodePart(String text) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(text.getBytes(UTF_8));
    }
}
