package com.nivaro.velocity.simulator.filesystem;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.WatchService;
import java.nio.file.attribute.UserPrincipalLookupService;
import java.nio.file.spi.FileSystemProvider;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One disk, and the faults that are scheduled for it. One thread uses it at a time. */
public final class SimulatedFileSystem extends FileSystem {
    final DirectoryTree tree;
    final SplittableRandom random;
    final boolean supportsDirectIo;

    private final SimulatedProvider provider;
    private Predicate<Path> isSyncIgnored = _ -> false;
    private Consumer<Path> renameListener = _ -> {};
    private @Nullable FileFault scheduledFault;
    private int operationsUntilFault;
    private int remainingFailureCount;
    private long failureCount;
    private boolean hasCrashed;

    public SimulatedFileSystem(SplittableRandom random) {
        this(new DirectoryTree(), random);
    }

    private SimulatedFileSystem(DirectoryTree tree, SplittableRandom random) {
        this.tree = tree;
        this.random = random;
        supportsDirectIo = random.nextInt(4) > 0;
        provider = new SimulatedProvider(this, tree);
    }

    /** Returns a synced copy of the files, as a snapshot of the volume does. */
    public SimulatedFileSystem copy() {
        return new SimulatedFileSystem(tree.copy(), random.split());
    }

    /** Of the operations that {@code fault} concerns, lets {@code skippedCount} succeed and the next {@code failedCount} fail. */
    public void scheduleFault(FileFault fault, int skippedCount, int failedCount) {
        scheduledFault = fault;
        operationsUntilFault = skippedCount;
        remainingFailureCount = failedCount;
    }

    public void cancelFault() {
        scheduledFault = null;
    }

    /** Returns the number of operations that a fault has failed so far. */
    public long getFailureCount() {
        return failureCount;
    }

    public boolean hasCrashed() {
        return hasCrashed;
    }

    /** Ends a crash. Unsynced changes stay visible, and stay unsynced. */
    public void restartProcess() {
        hasCrashed = false;
    }

    /** Keeps, loses or tears each unsynced change. No channel may be used afterwards. */
    public void losePower() {
        tree.losePower(random);
    }

    /** Deletes a random file or changes its bytes, and returns its name, or null if there is no file. */
    public @Nullable String damageFile() {
        List<DirectoryTree.Entry> files = tree.listFiles();
        if (files.isEmpty()) {
            return null;
        }
        DirectoryTree.Entry entry = files.get(random.nextInt(files.size()));
        if (random.nextInt(8) > 0 && entry.findInode() instanceof RegularFile file) {
            file.damageContent(random);
        } else {
            tree.setEntry(entry, null);
        }
        return entry.name();
    }

    /** Makes an fsync of the matching paths do nothing, to show that a test notices a missing one. */
    public void ignoreSyncs(Predicate<Path> isIgnored) {
        isSyncIgnored = isIgnored;
    }

    /** Sets what runs with the former path after each rename. */
    public void setRenameListener(Consumer<Path> listener) {
        renameListener = listener;
    }

    /** Returns the name of each file that contains one of the ASCII {@code texts}, with that text. */
    public List<String> searchFiles(Collection<String> texts) {
        List<String> findings = new ArrayList<>();
        for (DirectoryTree.Entry entry : tree.listFiles()) {
            if (entry.findInode() instanceof RegularFile file) {
                ByteBuffer bytes = ByteBuffer.allocate((int) file.size());
                file.readBytes(bytes, 0);
                String content = new String(bytes.array(), StandardCharsets.ISO_8859_1);
                texts.stream().filter(content::contains).forEach(text -> findings.add(entry.name() + ": " + text));
            }
        }
        return findings;
    }

    void onRenamed(Path source) {
        renameListener.accept(source);
    }

    boolean isSyncIgnored(Path path) {
        return isSyncIgnored.test(path.normalize());
    }

    /** Throws if a fault is due. */
    void beginOperation(FileOperation operation, Path path) throws IOException {
        FileFault fault = hasCrashed ? FileFault.CRASH : scheduledFault;
        if (fault != null && (hasCrashed || (fault.operations.contains(operation) && --operationsUntilFault < 0))) {
            hasCrashed = fault == FileFault.CRASH;
            failureCount++;
            if (--remainingFailureCount <= 0) {
                scheduledFault = null;
            }
            throw new FileSystemException(path.toString(), null, fault.message);
        }
    }

    @Override
    public Path getPath(String first, String... more) {
        return new SimulatedPath(this, Path.of(first, more));
    }

    @Override
    public FileSystemProvider provider() {
        return provider;
    }

    @Override
    public void close() {}

    @Override
    public boolean isOpen() {
        return true;
    }

    @Override
    public boolean isReadOnly() {
        return false;
    }

    @Override
    public String getSeparator() {
        return "/";
    }

    @Override
    public Iterable<Path> getRootDirectories() {
        return List.of(getPath("/"));
    }

    @Override
    public Iterable<FileStore> getFileStores() {
        return List.of(SimulatedFileStore.INSTANCE);
    }

    @Override
    public Set<String> supportedFileAttributeViews() {
        return Set.of("basic");
    }

    @Override
    public PathMatcher getPathMatcher(String syntaxAndPattern) {
        throw new UnsupportedOperationException();
    }

    @Override
    public UserPrincipalLookupService getUserPrincipalLookupService() {
        throw new UnsupportedOperationException();
    }

    @Override
    public WatchService newWatchService() {
        throw new UnsupportedOperationException();
    }
}
