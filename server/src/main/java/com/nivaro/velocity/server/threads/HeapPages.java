package com.nivaro.velocity.server.threads;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Moves the heap to huge pages. ZGC keeps it in shared memory, which by default gets none even where other memory does.
 * Measurements: {@code journal/design/spare-partitions.md}.
 */
public final class HeapPages implements AutoCloseable {
    private static final Path HUGE_PAGE_MODE = Path.of("/sys/kernel/mm/transparent_hugepage/enabled");
    private static final Pattern HEAP_MAPPING =
            Pattern.compile("^(\\p{XDigit}+)-(\\p{XDigit}+) .* /memfd:java_heap", Pattern.MULTILINE);

    /** From Linux 6.1 on. It keeps the content, and other threads may use the memory meanwhile. */
    private static final int MADV_COLLAPSE = 25;

    private static final long STEP_BYTES = 8 << 20;

    private volatile boolean isClosed;

    private HeapPages() {}

    /**
     * Copies the committed heap on another thread, which takes seconds. An access to the page that is being copied waits, so
     * close the result before latency matters. It has no effect with another collector, on an older kernel, or where
     * transparent huge pages are turned off.
     */
    public static HeapPages startCollapse() {
        HeapPages pages = new HeapPages();
        Thread.ofPlatform().name("heap-pages").daemon().start(pages::collapseHeap);
        return pages;
    }

    /** Leaves the rest of the heap as it is. */
    @Override
    public void close() {
        isClosed = true;
    }

    private void collapseHeap() {
        Matcher mapping;
        try {
            if (Files.readString(HUGE_PAGE_MODE).contains("[never]")) {
                return;
            }
            mapping = HEAP_MAPPING.matcher(Files.readString(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1));
        } catch (IOException _) {
            return;
        }
        MethodHandle madvise = Linker.nativeLinker()
                .downcallHandle(
                        Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
                        FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
        while (mapping.find()) {
            long endAddress = Long.parseLong(mapping.group(2), 16);
            for (long address = Long.parseLong(mapping.group(1), 16);
                    address < endAddress && !isClosed;
                    address += STEP_BYTES) {
                collapseRange(madvise, address, Math.min(STEP_BYTES, endAddress - address));
            }
        }
    }

    /** If the kernel refuses, access is only slower. */
    private static void collapseRange(MethodHandle madvise, long address, long byteCount) {
        try {
            madvise.invokeExact(address, byteCount, MADV_COLLAPSE);
        } catch (Throwable failure) {
            throw new IllegalStateException("madvise failed for byteCount=" + byteCount, failure);
        }
    }
}
