package com.nivaro.velocity.simulator.filesystem;

import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The names of a file system. It promises no more than POSIX does: an operation is atomic, and is durable after an fsync
 * of a directory that it has changed. Unsynced operations keep their order only if they concern the same name.
 */
final class DirectoryTree {
    /** A name in a directory, which need not exist. */
    record Entry(Directory directory, String name) {
        @Nullable
        Inode findInode() {
            return directory.entries.get(name);
        }
    }

    /** Removes {@code source}, and points {@code target} at {@code inode}. They are equal unless it is a rename. */
    private record Operation(
            Entry source, Entry target, @Nullable Inode inode) {
        boolean concernsAny(Set<Entry> entries) {
            return entries.contains(source) || entries.contains(target);
        }

        void persist() {
            source.directory.durableEntries.remove(source.name);
            target.directory.durableEntries.compute(target.name, (_, _) -> inode);
        }
    }

    private final Directory root = new Directory();
    private final List<Operation> unsyncedOperations = new ArrayList<>();

    Inode getInode(Path path) throws NoSuchFileException {
        Inode inode = root;
        for (Path name : path.normalize()) {
            inode = inode instanceof Directory directory ? directory.entries.get(name.toString()) : null;
            if (inode == null) {
                throw new NoSuchFileException(path.toString());
            }
        }
        return inode;
    }

    Entry getEntry(Path path) throws NoSuchFileException {
        Path normalized = path.normalize();
        Path parent = normalized.getParent();
        if (parent != null && getInode(parent) instanceof Directory directory) {
            return new Entry(directory, String.valueOf(normalized.getFileName()));
        }
        throw new NoSuchFileException(path.toString());
    }

    /** Creates or replaces {@code entry}, or removes it if {@code inode} is null. */
    void setEntry(Entry entry, @Nullable Inode inode) {
        applyEntry(entry, inode);
        unsyncedOperations.add(new Operation(entry, entry, inode));
    }

    void renameEntry(Entry source, Entry target) {
        Inode inode = source.findInode();
        applyEntry(source, null);
        applyEntry(target, inode);
        unsyncedOperations.add(new Operation(source, target, inode));
    }

    void syncDirectory(Directory directory) {
        Set<Entry> syncedEntries = new HashSet<>();
        List<Operation> synced = new ArrayList<>();
        for (int index = unsyncedOperations.size() - 1; index >= 0; index--) {
            Operation operation = unsyncedOperations.get(index);
            if (operation.source.directory.equals(directory)
                    || operation.target.directory.equals(directory)
                    || operation.concernsAny(syncedEntries)) {
                Collections.addAll(syncedEntries, operation.source, operation.target);
                synced.add(unsyncedOperations.remove(index));
            }
        }
        synced.reversed().forEach(Operation::persist);
    }

    /** Keeps a random subset of the unsynced operations and writes. */
    void losePower(RandomGenerator random) {
        double keptShare = random.nextInt(5) / 4.0;
        Set<Entry> lostEntries = new HashSet<>();
        for (Operation operation : unsyncedOperations) {
            if (operation.concernsAny(lostEntries) || random.nextDouble() >= keptShare) {
                Collections.addAll(lostEntries, operation.source, operation.target);
            } else {
                operation.persist();
            }
        }
        unsyncedOperations.clear();
        recoverDirectory(root, new HashSet<>(), random);
    }

    /** Returns the entries of all files that are not empty. */
    List<Entry> listFiles() {
        List<Entry> files = new ArrayList<>();
        addFiles(root, files);
        return files;
    }

    /** Returns a synced tree with what a process sees, hard links included. */
    DirectoryTree copy() {
        var copy = new DirectoryTree();
        copyEntries(root, copy.root, new IdentityHashMap<>());
        return copy;
    }

    private static void applyEntry(Entry entry, @Nullable Inode inode) {
        Inode previous = entry.directory.entries.remove(entry.name);
        if (previous != null) {
            previous.linkCount--;
        }
        if (inode != null) {
            entry.directory.entries.put(entry.name, inode);
            inode.linkCount++;
        }
    }

    private static void recoverDirectory(Directory directory, Set<Inode> visited, RandomGenerator random) {
        directory.entries.clear();
        directory.entries.putAll(directory.durableEntries);
        for (Inode inode : directory.entries.values()) {
            if (visited.add(inode)) {
                inode.linkCount = 0;
                switch (inode) {
                    case Directory child -> recoverDirectory(child, visited, random);
                    case RegularFile file -> file.losePower(random);
                }
            }
            inode.linkCount++;
        }
    }

    private static void addFiles(Directory directory, List<Entry> files) {
        directory.entries.forEach((name, inode) -> {
            if (inode instanceof Directory child) {
                addFiles(child, files);
            } else if (inode.size() > 0) {
                files.add(new Entry(directory, name));
            }
        });
    }

    private static Directory copyEntries(Directory source, Directory target, Map<RegularFile, RegularFile> copies) {
        source.entries.forEach((name, inode) -> applyEntry(
                new Entry(target, name),
                switch (inode) {
                    case Directory child -> copyEntries(child, new Directory(), copies);
                    case RegularFile file -> copies.computeIfAbsent(file, RegularFile::copy);
                }));
        target.durableEntries.putAll(target.entries);
        return target;
    }
}
