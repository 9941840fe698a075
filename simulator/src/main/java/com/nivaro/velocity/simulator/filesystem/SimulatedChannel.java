package com.nivaro.velocity.simulator.filesystem;

import com.nivaro.velocity.storage.file.DirectFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Arrays;

/** An open file or directory. A direct write must be aligned, and is no more durable than a cached one. */
final class SimulatedChannel extends FileChannel {
    private final SimulatedFileSystem fileSystem;
    private final Path path;
    private final Inode inode;
    private final boolean isDirect;
    private long position;

    SimulatedChannel(SimulatedFileSystem fileSystem, Path path, Inode inode, boolean isDirect) {
        this.fileSystem = fileSystem;
        this.path = path;
        this.inode = inode;
        this.isDirect = isDirect;
    }

    @Override
    public int read(ByteBuffer target, long fileOffset) throws IOException {
        requireAlignment(target, fileOffset);
        beginOperation(FileOperation.READ);
        return getFile().readBytes(target, Math.toIntExact(fileOffset));
    }

    /** A write that fails may have written its first sectors. */
    @Override
    public int write(ByteBuffer source, long fileOffset) throws IOException {
        requireAlignment(source, fileOffset);
        byte[] bytes = new byte[source.remaining()];
        source.get(bytes);
        boolean isRunning = isOpen() && !fileSystem.hasCrashed();
        try {
            beginOperation(FileOperation.WRITE);
        } catch (IOException failure) {
            int writtenBytes = fileSystem.random.nextInt(bytes.length + 1) & -RegularFile.SECTOR_BYTES;
            if (isRunning && writtenBytes > 0) {
                getFile().writeBytes(Arrays.copyOf(bytes, writtenBytes), Math.toIntExact(fileOffset), isDirect);
            }
            throw failure;
        }
        getFile().writeBytes(bytes, Math.toIntExact(fileOffset), isDirect);
        return bytes.length;
    }

    @Override
    public FileChannel truncate(long byteCount) throws IOException {
        beginOperation(FileOperation.WRITE);
        getFile().truncateTo(byteCount);
        return this;
    }

    @Override
    public void force(boolean includesMetadata) throws IOException {
        try {
            beginOperation(FileOperation.SYNC);
        } catch (IOException failure) {
            if (!fileSystem.hasCrashed() && inode instanceof RegularFile file) {
                file.failSync(fileSystem.random);
            }
            throw failure;
        }
        if (!fileSystem.isSyncIgnored(path)) {
            switch (inode) {
                case RegularFile file -> file.syncContent();
                case Directory directory -> fileSystem.tree.syncDirectory(directory);
            }
        }
    }

    @Override
    public long size() {
        return inode.size();
    }

    @Override
    public int read(ByteBuffer target) throws IOException {
        int byteCount = read(target, position);
        position += Math.max(0, byteCount);
        return byteCount;
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        int byteCount = write(source, position);
        position += byteCount;
        return byteCount;
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public FileChannel position(long newPosition) {
        position = newPosition;
        return this;
    }

    @Override
    protected void implCloseChannel() {}

    @Override
    public long read(ByteBuffer[] targets, int offset, int length) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long transferTo(long fileOffset, long byteCount, WritableByteChannel target) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long fileOffset, long byteCount) {
        throw new UnsupportedOperationException();
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long fileOffset, long byteCount) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileLock lock(long fileOffset, long byteCount, boolean isShared) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileLock tryLock(long fileOffset, long byteCount, boolean isShared) {
        throw new UnsupportedOperationException();
    }

    private void beginOperation(FileOperation operation) throws IOException {
        if (!isOpen()) {
            throw new ClosedChannelException();
        }
        fileSystem.beginOperation(operation, path);
    }

    private RegularFile getFile() throws IOException {
        if (inode instanceof RegularFile file) {
            return file;
        }
        throw new FileSystemException(path.toString(), null, "Is a directory");
    }

    private void requireAlignment(ByteBuffer buffer, long fileOffset) {
        if (isDirect && (fileOffset | buffer.remaining()) % DirectFiles.BLOCK_BYTES != 0) {
            throw new IllegalArgumentException("direct I/O of byteCount=%s at fileOffset=%s of %s is not aligned"
                    .formatted(buffer.remaining(), fileOffset, path));
        }
    }
}
