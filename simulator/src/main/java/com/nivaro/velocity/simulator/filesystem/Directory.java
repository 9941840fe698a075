package com.nivaro.velocity.simulator.filesystem;

import java.util.Map;
import java.util.TreeMap;

/** The entries of a directory, as a process sees them and as they are on the device. */
final class Directory extends Inode {
    final Map<String, Inode> entries = new TreeMap<>();
    final Map<String, Inode> durableEntries = new TreeMap<>();

    @Override
    public long size() {
        return 0;
    }
}
