package com.nivaro.velocity.simulator.store;

import com.google.common.util.concurrent.MoreExecutors;
import com.nivaro.velocity.simulator.filesystem.SimulatedFileSystem;
import com.nivaro.velocity.storage.checkpoint.CheckpointContent;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import com.nivaro.velocity.storage.checkpoint.PartitionStore;
import com.nivaro.velocity.storage.checkpoint.ReceiveOptions;
import com.nivaro.velocity.storage.checkpoint.StoreReconciliation;
import com.nivaro.velocity.storage.checkpoint.StoredCheckpoint;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.history.HistoryOptions;
import com.nivaro.velocity.storage.history.segment.SegmentOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A real {@link PartitionStore} for the life of one process, with seeded salts, no pacing and no background thread. */
public record SimulatedStore(CheckpointStorage storage, PartitionStore store) implements AutoCloseable {
    /** Picks sizes that are often tiny, so that a few records reach sealing, merges in steps, compaction and reused files. */
    public static CheckpointOptions createOptions(int partitionCount, SplittableRandom random) {
        var segments = new SegmentOptions(
                pickValue(random, 1, 3, 1000), pickValue(random, 1, 200_000, 1 << 24), pickValue(random, 1, 3, 64));
        var history = new HistoryOptions(segments, pickValue(random, 50, 1000, 1 << 25), pickValue(random, 8, 200), 1);
        return new CheckpointOptions(partitionCount, history, Long.MAX_VALUE, Long.MAX_VALUE);
    }

    /** Opens the store as the start of a node does, so one with a damaged manifest is reset. */
    public static SimulatedStore openStore(
            SimulatedFileSystem fileSystem, CheckpointOptions options, int partition, SplittableRandom random)
            throws IOException {
        var storage = new CheckpointStorage(
                fileSystem.getPath("/state"), options, random.split(), MoreExecutors.newDirectExecutorService());
        try {
            storage.getFilterCache().setBudgetBytes(pickValue(random, 0, 1000, 1 << 30));
            storage.updateSpareFiles(pickValue(random, 0, 200_000, 1 << 30, 1 << 30));
            return new SimulatedStore(storage, storage.openPartition(partition));
        } catch (IOException failure) {
            storage.close();
            throw failure;
        }
    }

    /**
     * Runs both ends of a transfer. The sender needs a thread, but shares only two pipes with the receiver, so the
     * result is deterministic. The connection breaks after the sender has written {@code maxByteCount} bytes.
     */
    public @Nullable StoredCheckpoint receiveCheckpoint(
            SimulatedStore source, ReceiveOptions options, long maxByteCount) throws IOException {
        var requests = new BytePipe(Long.MAX_VALUE);
        var responses = new BytePipe(maxByteCount);
        var sending = CompletableFuture.runAsync(
                () -> source.sendCheckpoint(requests, responses), Thread::startVirtualThread);
        try (requests) {
            return store.getTransfers()
                            .receiveCheckpoint(
                                    responses.openInput(),
                                    requests,
                                    options,
                                    store.getTransfers().getTransferPacer())
                    ? store.getTransfers().installReceived(options.minimumIndex(), CheckpointContent::getCheckpoint)
                    : null;
        } finally {
            sending.join();
        }
    }

    /** Serves one query of a peer's reconciliation on a thread, which closing the connection awaits. */
    public StoreReconciliation.Connection openConnection() {
        var requests = new BytePipe(Long.MAX_VALUE);
        var responses = new BytePipe(Long.MAX_VALUE);
        var sending = CompletableFuture.runAsync(() -> sendCheckpoint(requests, responses), Thread::startVirtualThread);
        return new StoreReconciliation.Connection(responses.openInput(), requests, () -> {
            requests.close();
            sending.join();
        });
    }

    /** Sets what runs whenever a store on {@code fileSystem} takes an obsolete file to overwrite it. */
    public static void setReuseListener(SimulatedFileSystem fileSystem, Runnable listener) {
        fileSystem.setRenameListener(source -> {
            if (source.startsWith(fileSystem.getPath("/state/trash"))) {
                listener.run();
            }
        });
    }

    public static Path getPartitionDirectory(SimulatedFileSystem fileSystem, int partition) {
        return fileSystem.getPath("/state/partition-" + partition);
    }

    /** Deletes the spare files and the files that failed transfers have received. */
    public void expireTemporaryFiles(SimulatedFileSystem fileSystem, int partition) throws IOException {
        storage.updateSpareFiles(0);
        storage.updateSpareFiles(Long.MAX_VALUE);
        for (String name : List.of("incoming", "catch-up")) {
            Directories.deleteRecursively(
                    getPartitionDirectory(fileSystem, partition).resolve(name));
        }
    }

    @Override
    public void close() {
        storage.close();
    }

    private void sendCheckpoint(BytePipe requests, BytePipe responses) {
        try (responses) {
            store.getTransfers()
                    .sendCheckpoint(
                            requests.openInput(),
                            responses,
                            store.getTransfers().getTransferPacer());
        } catch (IOException _) {
            // The receiver reads the end of the stream.
        }
    }

    private static int pickValue(SplittableRandom random, int... values) {
        return values[random.nextInt(values.length)];
    }
}
