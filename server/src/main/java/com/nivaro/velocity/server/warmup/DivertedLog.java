package com.nivaro.velocity.server.warmup;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Writes what the calling thread and its descendants log to a file, so that an operator does not take the faults of the
 * temporary cluster for real ones. The logger writes to whatever {@link System#err} is at the time.
 */
final class DivertedLog implements AutoCloseable {
    private static final InheritableThreadLocal<PrintStream> TARGET = new InheritableThreadLocal<>();

    private final PrintStream standardError = System.err;
    private final PrintStream file;

    DivertedLog(Path path) throws IOException {
        file = new PrintStream(Files.newOutputStream(path), true, StandardCharsets.UTF_8);
        TARGET.set(file);
        OutputStream selector = new OutputStream() {
            @Override
            public void write(int value) {
                getTarget().write(value);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
                getTarget().write(bytes, offset, length);
            }
        };
        System.setErr(new PrintStream(selector, true, standardError.charset()));
    }

    @Override
    public void close() {
        System.setErr(standardError);
        TARGET.remove();
        file.close();
    }

    private PrintStream getTarget() {
        PrintStream stream = TARGET.get();
        return stream == null ? standardError : stream;
    }
}
