package com.nivaro.velocity.server.threads;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates a node's background threads. An uncaught exception on any of them halts the process. */
public final class NodeThreads {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeThreads.class);

    /** About a third of a shard's CPU weight: it yields to shards, but cannot be starved by them. */
    private static final int LOW_PRIORITY_NICE_VALUE = 5;

    private static final int PRIO_PROCESS = 0;
    private static final int CALLING_THREAD = 0;

    private NodeThreads() {}

    public static ThreadFactory createFactory(String name) {
        return Thread.ofPlatform()
                .name(name + "-", 0)
                .daemon()
                .uncaughtExceptionHandler(FatalErrors::haltProcess)
                .factory();
    }

    public static ThreadFactory createLowPriorityFactory(String name) {
        ThreadFactory factory = createFactory(name);
        return task -> factory.newThread(() -> {
            lowerPriority();
            task.run();
        });
    }

    /** Returns a pool that rejects tasks beyond {@code queueCapacity}. */
    public static ExecutorService createPool(ThreadFactory factory, int threadCount, int queueCapacity) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount, threadCount, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(queueCapacity), factory);
        // A thread that a shard started on demand would delay that shard, and inherit its CPU.
        pool.prestartAllCoreThreads();
        return pool;
    }

    /** The JVM ignores Java priorities on Linux, where a nice value belongs to one thread. */
    private static void lowerPriority() {
        if (!"Linux".equals(System.getProperty("os.name"))) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        MethodHandle setPriority = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
        try {
            setPriority.invokeExact(PRIO_PROCESS, CALLING_THREAD, LOW_PRIORITY_NICE_VALUE);
        } catch (Throwable failure) {
            LOGGER.warn("cannot lower the priority of a background thread", failure);
        }
    }
}
