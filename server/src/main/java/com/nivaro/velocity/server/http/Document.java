package com.nivaro.velocity.server.http;

/**
 * A successful response whose body is already encoded.
 *
 * @param headerLines the content type and any other headers, each ending with CRLF
 */
record Document(String headerLines, byte[] body) {
    static Document of(String contentType, byte[] body) {
        return new Document("", body).withHeader("content-type", contentType);
    }

    Document withHeader(String name, String value) {
        return new Document(headerLines + name + ": " + value + "\r\n", body);
    }
}
