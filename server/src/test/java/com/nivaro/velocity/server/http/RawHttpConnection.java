package com.nivaro.velocity.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** An HTTP/1.1 connection that sends exactly the bytes of a test. */
final class RawHttpConnection implements AutoCloseable {
    /** A response. The names of {@code headers} are in lower case. */
    record Response(int status, Map<String, String> headers, String body) {
        JsonNode getJson() {
            return JsonMapper.shared().readTree(body);
        }

        JsonNode requireOk() {
            assertThat(status).as(body).isEqualTo(200);
            return getJson();
        }

        JsonNode requireProblem(int expectedStatus, String expectedCode, String expectedDetail) {
            assertThat(status).as(body).isEqualTo(expectedStatus);
            assertThat(headers).containsEntry("content-type", "application/problem+json");
            JsonNode problem = getJson();
            assertThat(problem.propertyNames()).contains("type", "title", "status", "retryable", "outcome_unknown");
            assertThat(problem.get("code").asString()).isEqualTo(expectedCode);
            assertThat(problem.get("detail").asString()).contains(expectedDetail);
            return problem;
        }
    }

    private static final int MAX_ATTEMPT_COUNT = 10;

    private final Socket socket;
    private final InputStream input;

    RawHttpConnection(int port) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(60_000);
        input = new BufferedInputStream(socket.getInputStream());
    }

    /** Formats a request. Single quotes in {@code body} stand for double quotes. */
    static String formatRequest(String method, String target, String body, String... headers) {
        return "%s %s HTTP/1.1\r\n%sContent-Length: %s\r\n\r\n%s"
                .formatted(
                        method,
                        target,
                        Arrays.stream(headers).map(header -> header + "\r\n").collect(Collectors.joining()),
                        body.getBytes(StandardCharsets.UTF_8).length,
                        body.replace('\'', '"'));
    }

    Response get(String target) throws IOException {
        send(formatRequest("GET", target, ""));
        return readResponse();
    }

    /** Repeats the write, as a caller must, while the gateway has sent it twice and so cannot give a refusal's own code. */
    Response post(String target, String body, String... headers) throws IOException {
        Response response;
        int attemptCount = 0;
        do {
            response = postOnce(target, body, headers);
        } while (Stream.of("may have taken effect", "idempotency key may be bound")
                        .anyMatch(response.body()::contains)
                && ++attemptCount < MAX_ATTEMPT_COUNT);
        return response;
    }

    Response postOnce(String target, String body, String... headers) throws IOException {
        send(formatRequest("POST", target, body, headers));
        return readResponse();
    }

    void send(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
    }

    void shutdownOutput() throws IOException {
        socket.shutdownOutput();
    }

    Response readResponse() throws IOException {
        Response head = readHead();
        byte[] body = input.readNBytes(Integer.parseInt(head.headers().getOrDefault("content-length", "0")));
        return new Response(head.status(), head.headers(), new String(body, StandardCharsets.UTF_8));
    }

    Response readHead() throws IOException {
        String statusLine = readLine();
        assertThat(statusLine).startsWith("HTTP/1.1 ");
        Map<String, String> headers = new HashMap<>();
        for (String line = readLine(); !line.isEmpty(); line = readLine()) {
            String[] parts = line.split(": ", 2);
            headers.put(parts[0].toLowerCase(Locale.ROOT), parts[1]);
        }
        return new Response(Integer.parseInt(statusLine.substring(9, 12)), headers, "");
    }

    boolean isClosedByServer() throws IOException {
        return input.read() < 0;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = input.read(); next >= 0 && next != '\n'; next = input.read()) {
            line.append((char) next);
        }
        return line.toString().strip();
    }
}
