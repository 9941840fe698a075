package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.storage.file.PrivateFiles;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** The input of {@code import} or {@code replay}: a file, a pipe, or standard input for {@code -}. */
final class InputSource implements Closeable {
    private static final int BUFFER_BYTES = 1 << 20;

    private final Path path;
    private final BufferedInputStream stream;

    InputSource(Path path) throws IOException {
        if (Files.isDirectory(path)) {
            throw new IllegalArgumentException(path + " is a directory");
        }
        this.path = path;
        stream = new BufferedInputStream(isStandardInput() ? System.in : Files.newInputStream(path), BUFFER_BYTES);
    }

    BufferedInputStream getStream() {
        return stream;
    }

    boolean isRegularFile() {
        return !isStandardInput() && Files.isRegularFile(path);
    }

    /** Returns a file that can be read repeatedly. It consumes a pipe, and stores it in {@code copy}. */
    Path provideFile(Path copy) throws IOException {
        if (isRegularFile()) {
            return path;
        }
        PrivateFiles.createDirectories(Objects.requireNonNull(copy.getParent()));
        try (OutputStream output = Files.newOutputStream(PrivateFiles.createFileIfAbsent(copy))) {
            stream.transferTo(output);
        }
        return copy;
    }

    @Override
    public void close() throws IOException {
        stream.close();
    }

    private boolean isStandardInput() {
        return path.toString().equals("-");
    }
}
