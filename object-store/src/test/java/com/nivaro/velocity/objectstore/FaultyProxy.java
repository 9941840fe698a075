package com.nivaro.velocity.objectstore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Passes HTTP requests to a local server, one per connection, and lets a test change or withhold the responses. */
public final class FaultyProxy implements AutoCloseable {
    /** Sends the request to the server, and returns its response as ISO 8859-1. */
    public interface Upstream {
        String forwardRequest() throws IOException;
    }

    /** Returns the response to the request with {@code head}, which is its first line and its headers. */
    public interface Fault {
        Fault NONE = (_, upstream) -> upstream.forwardRequest();

        String createResponse(String head, Upstream upstream) throws IOException, InterruptedException;
    }

    private static final Pattern CONTENT_LENGTH = Pattern.compile("(?i)\r\ncontent-length: (\\d+)");

    private final ServerSocket listener = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
    private final URI server;
    private volatile Fault fault = Fault.NONE;

    public FaultyProxy(URI server) throws IOException {
        this.server = server;
        Thread.ofPlatform().daemon().start(this::acceptConnections);
    }

    public static String createError(int status, String code, String message) {
        String body = "<Error><Code>%s</Code><Message>%s</Message></Error>".formatted(code, message);
        return "HTTP/1.1 %s Error\r\nContent-Type: application/xml\r\nConnection: close\r\nContent-Length: %s\r\n\r\n%s"
                .formatted(status, body.length(), body);
    }

    public URI getEndpoint() {
        return URI.create("http://127.0.0.1:" + listener.getLocalPort());
    }

    public void setFault(Fault newFault) {
        fault = newFault;
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                Thread.ofPlatform().daemon().start(() -> serveRequest(client));
            }
        } catch (IOException _) {
            // The proxy was closed.
        }
    }

    private void serveRequest(Socket client) {
        try (client) {
            String head = readHead(client.getInputStream());
            Matcher length = CONTENT_LENGTH.matcher(head);
            byte[] body = client.getInputStream().readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0);
            client.getOutputStream()
                    .write(fault.createResponse(head, () -> forwardRequest(head, body))
                            .getBytes(ISO_8859_1));
        } catch (IOException | InterruptedException _) {
            // The client sees a closed connection.
        }
    }

    private String forwardRequest(String head, byte[] body) throws IOException {
        try (var socket = new Socket(server.getHost(), server.getPort())) {
            socket.getOutputStream()
                    .write(head.replace("Connection: keep-alive", "Connection: close")
                            .getBytes(ISO_8859_1));
            socket.getOutputStream().write(body);
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        }
    }

    private static String readHead(InputStream input) throws IOException {
        var head = new StringBuilder();
        while (head.length() < 4 || head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
            int value = input.read();
            if (value < 0) {
                throw new EOFException();
            }
            head.append((char) value);
        }
        return head.toString();
    }
}
