package com.nivaro.velocity.simulator.filesystem;

import com.nivaro.velocity.simulator.filesystem.DirectoryTree.Entry;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.FileSystemException;
import java.nio.file.LinkOption;
import java.nio.file.NotDirectoryException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.spi.FileSystemProvider;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The system calls that take a path. Permissions are ignored, and what the store does not use is unsupported. */
final class SimulatedProvider extends FileSystemProvider {
    private final SimulatedFileSystem fileSystem;
    private final DirectoryTree tree;

    SimulatedProvider(SimulatedFileSystem fileSystem, DirectoryTree tree) {
        this.fileSystem = fileSystem;
        this.tree = tree;
    }

    @Override
    public FileChannel newFileChannel(Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
            throws IOException {
        fileSystem.beginOperation(FileOperation.OPEN, path);
        boolean isDirect = options.stream().anyMatch(option -> option.toString().equals("DIRECT"));
        if (isDirect && !fileSystem.supportsDirectIo) {
            throw new FileSystemException(path.toString(), null, "Invalid argument");
        }
        if (options.contains(StandardOpenOption.CREATE_NEW)
                || (options.contains(StandardOpenOption.CREATE)
                        && tree.getEntry(path).findInode() == null)) {
            addEntry(path, new RegularFile());
        }
        var channel = new SimulatedChannel(fileSystem, path, tree.getInode(path), isDirect);
        return options.contains(StandardOpenOption.TRUNCATE_EXISTING) ? channel.truncate(0) : channel;
    }

    @Override
    public SeekableByteChannel newByteChannel(
            Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes) throws IOException {
        return newFileChannel(path, options, attributes);
    }

    @Override
    public DirectoryStream<Path> newDirectoryStream(Path path, DirectoryStream.Filter<? super Path> filter)
            throws IOException {
        fileSystem.beginOperation(FileOperation.OPEN, path);
        if (!(tree.getInode(path) instanceof Directory directory)) {
            throw new NotDirectoryException(path.toString());
        }
        List<Path> children = new ArrayList<>();
        for (String name : directory.entries.keySet()) {
            if (filter.accept(path.resolve(name))) {
                children.add(path.resolve(name));
            }
        }
        return new DirectoryStream<>() {
            @Override
            public Iterator<Path> iterator() {
                return children.iterator();
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void createDirectory(Path path, FileAttribute<?>... attributes) throws IOException {
        addEntry(path, new Directory());
    }

    @Override
    public void createLink(Path link, Path existing) throws IOException {
        addEntry(link, tree.getInode(existing));
    }

    @Override
    public void delete(Path path) throws IOException {
        fileSystem.beginOperation(FileOperation.DELETE, path);
        requireNoChildren(tree.getInode(path), path);
        tree.setEntry(tree.getEntry(path), null);
    }

    /** Always behaves as {@code rename}, which replaces the target. */
    @Override
    public void move(Path source, Path target, CopyOption... options) throws IOException {
        tree.getInode(source);
        fileSystem.beginOperation(FileOperation.CREATE, target);
        Entry targetEntry = tree.getEntry(target);
        requireNoChildren(targetEntry.findInode(), target);
        tree.renameEntry(tree.getEntry(source), targetEntry);
        fileSystem.onRenamed(source);
    }

    @Override
    public void checkAccess(Path path, AccessMode... modes) throws IOException {
        readInode(path);
    }

    @Override
    public <A extends BasicFileAttributes> A readAttributes(Path path, Class<A> type, LinkOption... options)
            throws IOException {
        return type.cast(readInode(path));
    }

    @Override
    public Map<String, Object> readAttributes(Path path, String attributes, LinkOption... options) throws IOException {
        if (!attributes.equals("unix:nlink")) {
            throw new UnsupportedOperationException("attributes=" + attributes);
        }
        return Map.of("nlink", readInode(path).linkCount);
    }

    @Override
    public FileStore getFileStore(Path path) throws IOException {
        readInode(path);
        return SimulatedFileStore.INSTANCE;
    }

    @Override
    public boolean isSameFile(Path first, Path second) throws IOException {
        return readInode(first).equals(readInode(second));
    }

    @Override
    public boolean isHidden(Path path) {
        return false;
    }

    @Override
    public String getScheme() {
        return "simulated";
    }

    @Override
    public FileSystem getFileSystem(URI uri) {
        return fileSystem;
    }

    @Override
    public FileSystem newFileSystem(URI uri, Map<String, ?> environment) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Path getPath(URI uri) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void copy(Path source, Path target, CopyOption... options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public <V extends FileAttributeView> V getFileAttributeView(Path path, Class<V> type, LinkOption... options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setAttribute(Path path, String attribute, Object value, LinkOption... options) {
        throw new UnsupportedOperationException();
    }

    private Inode readInode(Path path) throws IOException {
        fileSystem.beginOperation(FileOperation.READ, path);
        return tree.getInode(path);
    }

    private void addEntry(Path path, Inode inode) throws IOException {
        Entry entry = tree.getEntry(path);
        if (entry.findInode() != null) {
            throw new FileAlreadyExistsException(path.toString());
        }
        fileSystem.beginOperation(FileOperation.CREATE, path);
        tree.setEntry(entry, inode);
    }

    private static void requireNoChildren(@Nullable Inode inode, Path path) throws IOException {
        if (inode instanceof Directory directory && !directory.entries.isEmpty()) {
            throw new DirectoryNotEmptyException(path.toString());
        }
    }
}
