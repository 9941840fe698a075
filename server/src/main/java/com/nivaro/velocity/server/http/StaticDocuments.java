package com.nivaro.velocity.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nivaro.velocity.protocol.codec.Hashes;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The API description and the status page, built from resources when either is first requested. */
final class StaticDocuments {
    static final Document OPENAPI = Document.of(
            "application/json",
            JsonMapper.shared().writeValueAsBytes(YAMLMapper.shared().readTree(readResource("openapi.yaml"))));

    static final Document STATUS_PAGE = createStatusPage();

    private StaticDocuments() {}

    /** Style and scripts are inlined, so that the page needs one public route, and are allowed by their hashes. */
    private static Document createStatusPage() {
        String style = readResource("status-page/style.css");
        String script = Stream.of("elements.js", "api.js", "cluster-view.js", "key-lookup.js", "main.js")
                .map(name -> readResource("status-page/" + name))
                .collect(Collectors.joining());
        String page = readResource("status-page/index.html")
                .replace("<style></style>", "<style>" + style + "</style>")
                .replace("<script type=\"module\"></script>", "<script type=\"module\">" + script + "</script>");
        String policy = String.join(
                "; ",
                "default-src 'none'",
                "script-src " + formatHashSource(script),
                "style-src " + formatHashSource(style),
                "connect-src 'self'",
                "img-src data:",
                "base-uri 'none'",
                "form-action 'none'",
                "frame-ancestors 'none'",
                "require-trusted-types-for 'script'");
        return Document.of("text/html; charset=utf-8", page.getBytes(UTF_8))
                .withHeader("content-security-policy", policy)
                .withHeader("x-content-type-options", "nosniff")
                .withHeader("referrer-policy", "no-referrer");
    }

    private static String formatHashSource(String text) {
        byte[] hash = Hashes.computeSha256(text.getBytes(UTF_8));
        return "'sha256-" + Base64.getEncoder().encodeToString(hash) + "'";
    }

    /** Converts CRLF to LF, as a browser does before it hashes inline content. */
    private static String readResource(String name) {
        try (InputStream input = Objects.requireNonNull(StaticDocuments.class.getResourceAsStream(name), name)) {
            return new String(input.readAllBytes(), UTF_8).replace("\r\n", "\n");
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the resource " + name, exception);
        }
    }
}
