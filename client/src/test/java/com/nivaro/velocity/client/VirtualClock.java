package com.nivaro.velocity.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.MonotonicClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Replaces the source of {@link MonotonicClock#SYSTEM} during a test with a clock that advances only while every thread of
 * the process waits. Class loading, garbage collection and a busy or paused host therefore start none of the client's
 * timers, the shortest of which take 6 ms.
 */
final class VirtualClock implements BeforeEachCallback, AfterEachCallback {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A thread that polls for an instant must not stop the clock. */
    private static final int MAX_SKIPPED_TICK_COUNT = 100;

    /** Fails a test in which the client has waited for its default timeout of 60 s. */
    private static final Duration MAX_TEST_DURATION = Duration.ofSeconds(20);

    private final AtomicLong nowNanos = new AtomicLong();
    private long startNanos;
    private Thread ticker;

    static void sleep(Duration duration) {
        long endNanos = MonotonicClock.nanoTime() + duration.toNanos();
        while (MonotonicClock.nanoTime() - endNanos < 0) {
            LockSupport.parkNanos(5 * TICK_NANOS);
        }
    }

    @Override
    public void beforeEach(ExtensionContext context) throws ReflectiveOperationException {
        startNanos = System.nanoTime();
        nowNanos.set(startNanos);
        setSource(nowNanos::incrementAndGet);
        ticker = new Thread(this::runTicks, "virtual-clock");
        ticker.start();
    }

    @Override
    public void afterEach(ExtensionContext context) throws ReflectiveOperationException, InterruptedException {
        ticker.interrupt();
        ticker.join();
        setSource(System::nanoTime);
        assertThat(Duration.ofNanos(nowNanos.get() - startNanos)).isLessThan(MAX_TEST_DURATION);
    }

    private static void setSource(LongSupplier source) throws ReflectiveOperationException {
        Field field = MonotonicClock.class.getDeclaredField("source");
        field.setAccessible(true);
        field.set(MonotonicClock.SYSTEM, source);
    }

    private void runTicks() {
        int skippedCount = 0;
        while (!Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(TICK_NANOS);
            if (isProcessIdle() || ++skippedCount > MAX_SKIPPED_TICK_COUNT) {
                nowNanos.addAndGet(TICK_NANOS);
                skippedCount = 0;
            }
        }
    }

    private static boolean isProcessIdle() {
        try (Stream<Path> threadDirectories = Files.list(Path.of("/proc/self/task"))) {
            return threadDirectories.allMatch(VirtualClock::isThreadIdle);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static boolean isThreadIdle(Path threadDirectory) {
        try {
            String status = Files.readString(threadDirectory.resolve("stat"));
            return status.contains(") S ") || status.contains("(virtual-clock)") || status.contains(" CompilerThre");
        } catch (IOException threadHasEnded) {
            return false;
        }
    }
}
