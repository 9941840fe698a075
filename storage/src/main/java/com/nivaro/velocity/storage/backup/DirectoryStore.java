package com.nivaro.velocity.storage.backup;

import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.PrivateFiles;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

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
        return listObjectsAfter(directory, "", Integer.MAX_VALUE);
    }

    @Override
    public SortedMap<String, Long> listObjectsAfter(String directory, String afterName, int maxCount)
            throws IOException {
        SortedMap<String, Long> sizeByName = new TreeMap<>();
        Path parent = root.resolve(directory);
        if (Files.notExists(parent) && Files.exists(root)) {
            return sizeByName;
        }
        for (String lastName = afterName; sizeByName.size() < maxCount; ) {
            int requestedCount = maxCount - sizeByName.size();
            NavigableSet<String> names = listNames(parent, lastName, requestedCount);
            for (String name : names) {
                try {
                    BasicFileAttributes attributes =
                            Files.readAttributes(parent.resolve(name), BasicFileAttributes.class);
                    if (!attributes.isDirectory()) {
                        sizeByName.put(name, attributes.size());
                    }
                } catch (NoSuchFileException _) {
                    // It was deleted during the listing.
                }
            }
            if (names.size() < requestedCount) {
                break;
            }
            lastName = names.last();
        }
        return sizeByName;
    }

    /** Inode numbers are reused, so the times are needed too. The device and the path differ between the clients of one volume. */
    @Override
    public @Nullable Identity findIdentity(String name) throws IOException {
        try {
            byte[] contentHash = Hashes.computeSha256(readObject(name));
            Map<String, Object> attributes = Files.readAttributes(root.resolve(name), "unix:ino,creationTime,ctime");
            // A copy by hard links has the same files in other directories.
            Object directoryInode = Files.getAttribute(root.resolve(name).resolveSibling("."), "unix:ino");
            return new Identity(
                    directoryInode + " " + attributes.get("ino") + " " + attributes.get("creationTime"),
                    attributes.get("ctime") + " " + HexFormat.of().formatHex(contentHash));
        } catch (NoSuchFileException _) {
            return null;
        }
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

    private static NavigableSet<String> listNames(Path directory, String afterName, int maxCount) throws IOException {
        NavigableSet<String> names = new TreeSet<>();
        try (DirectoryStream<Path> children = Files.newDirectoryStream(directory)) {
            for (Path child : children) {
                String name = child.getFileName().toString();
                if (name.compareTo(afterName) > 0 && names.add(name) && names.size() > maxCount) {
                    names.removeLast();
                }
            }
        } catch (DirectoryIteratorException failure) {
            throw Objects.requireNonNull(failure.getCause());
        }
        return names;
    }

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
