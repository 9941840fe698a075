package com.nivaro.velocity.storage.backup;

import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.PrivateFiles;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** An {@link ObjectStore} in a local or mounted directory. Only {@link #tryCreateObject} needs hard links. */
public record DirectoryStore(Path root) implements ObjectStore {
    private static final String UNFINISHED_PREFIX = "uncommitted-";
    private static final String UNFINISHED_SUFFIX = ".tmp";
    private static final long MIN_UNFINISHED_AGE_MILLIS = 60_000;

    @Override
    public String formatLocation(String name) {
        return root.resolve(name).toString();
    }

    @Override
    public Path findLocalPath(String name) {
        return root.resolve(name);
    }

    @Override
    public InputStream openObject(String name) throws IOException {
        return Files.newInputStream(root.resolve(name));
    }

    /** Throws {@link NoSuchFileException} if the root is absent, as when its name is mistyped. */
    @Override
    public SortedMap<String, Long> listObjects(String directory) throws IOException {
        SortedMap<String, Long> sizeByName = new TreeMap<>();
        if (Files.notExists(root.resolve(directory)) && Files.exists(root)) {
            return sizeByName;
        }
        for (Path path : Directories.listChildren(root.resolve(directory))) {
            try {
                BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
                if (!attributes.isDirectory()) {
                    sizeByName.put(path.getFileName().toString(), attributes.size());
                }
            } catch (NoSuchFileException _) {
                // It was deleted during the listing.
            }
        }
        return sizeByName;
    }

    @Override
    public void writeObject(String name, Content content) throws IOException {
        Path path = root.resolve(name);
        Path directory = createParent(path);
        Path unfinished = writeUnfinished(content);
        try {
            Files.move(unfinished, path, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(unfinished);
        }
        Directories.syncPath(directory);
    }

    @Override
    public boolean tryCreateObject(String name, byte[] content) throws IOException {
        Path path = root.resolve(name);
        Path directory = createParent(path);
        Path unfinished = writeUnfinished(output -> output.write(content));
        try {
            Files.createLink(path, unfinished);
            return true;
        } catch (FileAlreadyExistsException _) {
            return false;
        } finally {
            Files.deleteIfExists(unfinished);
            // The caller may act on an object whose writer was killed before its own sync.
            Directories.syncPath(directory);
        }
    }

    @Override
    public void deleteObject(String name) throws IOException {
        Path path = root.resolve(name);
        // A catalog must be gone before its files are.
        if (Files.deleteIfExists(path) && root.equals(path.getParent())) {
            Directories.syncPath(root);
        }
    }

    /** Spares recent files, because {@link #tryCreateObject} needs no lock. One that loses its file fails, and may be repeated. */
    @Override
    public void deleteUnfinishedWrites() throws IOException {
        for (String name : listObjects("").keySet()) {
            if (name.startsWith(UNFINISHED_PREFIX) && name.endsWith(UNFINISHED_SUFFIX)) {
                if (root.resolve(name).toFile().lastModified()
                        < System.currentTimeMillis() - MIN_UNFINISHED_AGE_MILLIS) {
                    Files.deleteIfExists(root.resolve(name));
                }
            }
        }
    }

    @Override
    public Lock lockStore() throws IOException {
        Path lockFile = root.resolve("lock");
        PrivateFiles.createDirectories(root);
        Directories.syncParent(root);
        FileChannel channel = FileChannel.open(PrivateFiles.createFileIfAbsent(lockFile), StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new IOException(root + " is in use by another backup or prune");
        }
        return new Lock() {
            @Override
            public void requireHeld() {}

            @Override
            public boolean canExpire() {
                return false;
            }

            @Override
            public void close() throws IOException {
                channel.close();
            }
        };
    }

    @Override
    public void close() {}

    private static Path createParent(Path path) throws IOException {
        Path directory = Objects.requireNonNull(path.toAbsolutePath().getParent());
        if (!Files.isDirectory(directory)) {
            createParent(directory);
            PrivateFiles.createDirectories(directory);
            Directories.syncParent(directory);
        }
        return directory;
    }

    private Path writeUnfinished(Content content) throws IOException {
        Path path = Files.createTempFile(root, UNFINISHED_PREFIX, UNFINISHED_SUFFIX);
        try (var file = new FileOutputStream(path.toFile())) {
            var output = new BufferedOutputStream(file, 64 << 10);
            content.writeTo(output);
            output.flush();
            file.getChannel().force(true);
            return path;
        } catch (IOException | RuntimeException failure) {
            Files.deleteIfExists(path);
            throw failure;
        }
    }
}
