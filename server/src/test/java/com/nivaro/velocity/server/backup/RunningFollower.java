package com.nivaro.velocity.server.backup;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.archive.ArchiveFollower;
import com.nivaro.velocity.storage.archive.ArchiveHeader;
import com.nivaro.velocity.storage.archive.ArchiveLog;
import com.nivaro.velocity.storage.backup.BackupTarget;
import com.nivaro.velocity.storage.backup.DirectoryStore;
import com.nivaro.velocity.storage.backup.ObjectStore;
import com.nivaro.velocity.storage.backup.ObjectStoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** An {@link ArchiveFollower} on a thread, whose directory a test can make unreachable. */
final class RunningFollower implements AutoCloseable {
    final List<String> messages = new CopyOnWriteArrayList<>();

    private final ArchiveLog log;
    private final VelocityClient client;
    private final CompletableFuture<Exception> failure = new CompletableFuture<>();
    private final Thread thread;
    private volatile boolean isStoreDown;
    private volatile Runnable objectListener = () -> {};

    RunningFollower(InProcessCluster cluster, Path target) {
        this(cluster, target, Duration.ofSeconds(3));
    }

    RunningFollower(InProcessCluster cluster, Path target, Duration maxLag) {
        this(cluster, target, Duration.ofHours(1), maxLag, Long.MAX_VALUE);
    }

    RunningFollower(InProcessCluster cluster, Path target, Duration retention, Duration maxLag, long maxLogBytes) {
        this(cluster, target, backup -> new ArchiveFollower.Options(backup, retention, maxLag, maxLogBytes));
    }

    RunningFollower(
            InProcessCluster cluster, Path target, Function<BackupRun.Options, ArchiveFollower.Options> createOptions) {
        log = new ArchiveLog(new DirectoryStore(target));
        client = cluster.connectClient();
        ArchiveFollower.Options options = createOptions.apply(new BackupRun.Options(null, 1L << 40, messages::add));
        var follower = new ArchiveFollower(client, new BackupTarget(createUnreliableStore()), options);
        thread = Thread.ofPlatform().start(() -> {
            try {
                follower.followCluster();
            } catch (IOException | InterruptedException | RuntimeException cause) {
                failure.complete(cause);
            }
        });
    }

    void setStoreDown(boolean isDown) {
        isStoreDown = isDown;
    }

    /** The follower runs {@code listener} before it writes an object of the log. */
    void setObjectListener(Runnable listener) {
        objectListener = listener;
    }

    /** Returns the time of a cut that has every write acknowledged before this call. */
    long waitForCut() {
        return waitForCutAfter(System.currentTimeMillis());
    }

    long waitForCutAfter(long timeMillis) {
        InProcessCluster.waitUntil("the archive has a new cut", () -> {
            if (failure.isDone()) {
                throw new AssertionError(messages.toString(), failure.join());
            }
            return readCutMillis() > timeMillis;
        });
        return readCutMillis();
    }

    Exception waitForFailure() {
        return failure.orTimeout(60, TimeUnit.SECONDS).join();
    }

    /** Like a kill, it lets the follower write nothing more. */
    @Override
    public void close() {
        isStoreDown = true;
        thread.interrupt();
        waitForFailure();
        client.close();
    }

    private long readCutMillis() {
        try {
            ArchiveHeader newest = log.findNewest();
            return newest == null ? 0 : newest.latestCut().timeMillis();
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    private ObjectStore createUnreliableStore() {
        return (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (isStoreDown && method.getExceptionTypes().length > 0) {
                        throw new ObjectStoreException("the store is down", null);
                    }
                    if (method.getName().equals("tryCreateObject") && ((String) arguments[0]).startsWith("log/")) {
                        objectListener.run();
                    }
                    try {
                        return method.invoke(log.store(), arguments);
                    } catch (InvocationTargetException cause) {
                        throw cause.getCause();
                    }
                });
    }
}
