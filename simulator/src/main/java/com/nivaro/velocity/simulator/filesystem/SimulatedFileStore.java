package com.nivaro.velocity.simulator.filesystem;

import com.nivaro.velocity.storage.file.DirectFiles;
import java.nio.file.FileStore;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.FileStoreAttributeView;

/** Always reports free space; a full disk is a {@link FileFault}. */
final class SimulatedFileStore extends FileStore {
    static final SimulatedFileStore INSTANCE = new SimulatedFileStore();

    @Override
    public String name() {
        return "simulated";
    }

    @Override
    public String type() {
        return name();
    }

    @Override
    public boolean isReadOnly() {
        return false;
    }

    @Override
    public long getBlockSize() {
        return DirectFiles.BLOCK_BYTES;
    }

    @Override
    public long getTotalSpace() {
        return 1L << 40;
    }

    @Override
    public long getUsableSpace() {
        return getTotalSpace();
    }

    @Override
    public long getUnallocatedSpace() {
        return getTotalSpace();
    }

    @Override
    public boolean supportsFileAttributeView(Class<? extends FileAttributeView> type) {
        return false;
    }

    @Override
    public boolean supportsFileAttributeView(String name) {
        return false;
    }

    @Override
    public <V extends FileStoreAttributeView> V getFileStoreAttributeView(Class<V> type) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Object getAttribute(String attribute) {
        throw new UnsupportedOperationException();
    }
}
