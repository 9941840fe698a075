package com.nivaro.velocity.simulator.filesystem;

import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import org.jspecify.annotations.Nullable;

/** A path whose lexical operations are those of {@code syntax}, a path of the default file system that is never opened. */
record SimulatedPath(SimulatedFileSystem fileSystem, Path syntax) implements Path {
    @Override
    public FileSystem getFileSystem() {
        return fileSystem;
    }

    @Override
    public boolean isAbsolute() {
        return syntax.isAbsolute();
    }

    @Override
    public @Nullable Path getRoot() {
        return wrapNullable(syntax.getRoot());
    }

    @Override
    public @Nullable Path getFileName() {
        return wrapNullable(syntax.getFileName());
    }

    @Override
    public @Nullable Path getParent() {
        return wrapNullable(syntax.getParent());
    }

    @Override
    public int getNameCount() {
        return syntax.getNameCount();
    }

    @Override
    public Path getName(int index) {
        return wrapPath(syntax.getName(index));
    }

    @Override
    public Path subpath(int beginIndex, int endIndex) {
        return wrapPath(syntax.subpath(beginIndex, endIndex));
    }

    @Override
    public boolean startsWith(Path other) {
        return syntax.startsWith(unwrapPath(other));
    }

    @Override
    public boolean endsWith(Path other) {
        return syntax.endsWith(unwrapPath(other));
    }

    @Override
    public Path normalize() {
        return wrapPath(syntax.normalize());
    }

    @Override
    public Path resolve(Path other) {
        return wrapPath(syntax.resolve(unwrapPath(other)));
    }

    @Override
    public Path relativize(Path other) {
        return wrapPath(syntax.relativize(unwrapPath(other)));
    }

    @Override
    public Path toAbsolutePath() {
        return fileSystem.getPath("/").resolve(this);
    }

    @Override
    public Path toRealPath(LinkOption... options) {
        return toAbsolutePath().normalize();
    }

    @Override
    public int compareTo(Path other) {
        return syntax.compareTo(unwrapPath(other));
    }

    @Override
    public String toString() {
        return syntax.toString();
    }

    @Override
    public URI toUri() {
        throw new UnsupportedOperationException();
    }

    @Override
    public WatchKey register(WatchService watcher, WatchEvent.Kind<?>[] events, WatchEvent.Modifier... modifiers) {
        throw new UnsupportedOperationException();
    }

    private static Path unwrapPath(Path path) {
        return ((SimulatedPath) path).syntax;
    }

    private Path wrapPath(Path path) {
        return new SimulatedPath(fileSystem, path);
    }

    private @Nullable Path wrapNullable(@Nullable Path path) {
        return path == null ? null : wrapPath(path);
    }
}
