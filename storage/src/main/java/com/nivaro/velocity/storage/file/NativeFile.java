package com.nivaro.velocity.storage.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A file for {@link BatchReads}, which needs the descriptor that a {@code FileChannel} hides. It is opened with {@code
 * O_DIRECT} on first use. Thread-safe. A read needs the file to be open or retained.
 */
public final class NativeFile implements AutoCloseable {
    static final int NO_DESCRIPTOR = -1;

    private static final int O_CLOEXEC = 0x80000;
    private static final int O_DIRECT =
            Map.of("amd64", 0x4000, "aarch64", 0x10000).getOrDefault(System.getProperty("os.arch"), 0);
    private static final boolean IS_SUPPORTED = O_DIRECT != 0 && "Linux".equals(System.getProperty("os.name"));

    private static final MethodHandle OPEN =
            linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle CLOSE = linkFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));

    private static final AtomicInteger DESCRIPTOR_COUNT = new AtomicInteger();
    private static volatile int maxDescriptorCount = Integer.MAX_VALUE;

    private final Path path;
    private boolean canOpen;
    private boolean isClosed;
    private int retainedCount;
    private int descriptor = NO_DESCRIPTOR;

    public NativeFile(Path path) {
        this.path = path;
        canOpen = IS_SUPPORTED && path.getFileSystem().equals(FileSystems.getDefault());
    }

    static MethodHandle linkFunction(String name, FunctionDescriptor function, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), function, options);
    }

    /** Bounds the descriptors of all instances, because a batch of reads holds those of any number of files. */
    static void setMaxDescriptorCount(int count) {
        maxDescriptorCount = count;
    }

    /**
     * Returns {@link #NO_DESCRIPTOR} if the platform, the file system or {@link #setMaxDescriptorCount} does not permit
     * it, or after {@link #close}.
     */
    synchronized int getDescriptor() {
        if (canOpen && DESCRIPTOR_COUNT.get() < maxDescriptorCount) {
            canOpen = false;
            byte[] name =
                    (path.toAbsolutePath() + "\0").getBytes(Charset.forName(System.getProperty("sun.jnu.encoding")));
            try (var arena = Arena.ofConfined()) {
                descriptor = (int) OPEN.invokeExact(arena.allocateFrom(JAVA_BYTE, name), O_DIRECT | O_CLOEXEC);
            } catch (Throwable cause) {
                throw new IllegalStateException("cannot call open for " + path, cause);
            }
            DESCRIPTOR_COUNT.addAndGet(descriptor == NO_DESCRIPTOR ? 0 : 1);
        }
        return descriptor;
    }

    /** Keeps the descriptor valid until {@link #releaseReference}, or returns false if there is none. */
    synchronized boolean tryRetain() {
        boolean isRetained = !isClosed && getDescriptor() != NO_DESCRIPTOR;
        retainedCount += isRetained ? 1 : 0;
        return isRetained;
    }

    synchronized void releaseReference() {
        retainedCount--;
        closeIfUnused();
    }

    @Override
    public synchronized void close() {
        canOpen = false;
        isClosed = true;
        closeIfUnused();
    }

    private void closeIfUnused() {
        if (!isClosed || retainedCount > 0 || descriptor == NO_DESCRIPTOR) {
            return;
        }
        try {
            CLOSE.invokeExact(descriptor);
        } catch (Throwable cause) {
            throw new IllegalStateException("cannot call close for " + path, cause);
        }
        DESCRIPTOR_COUNT.decrementAndGet();
        descriptor = NO_DESCRIPTOR;
    }
}
