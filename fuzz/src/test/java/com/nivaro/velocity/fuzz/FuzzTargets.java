package com.nivaro.velocity.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.ResponseTarget;
import com.nivaro.velocity.client.TokenTarget;
import com.nivaro.velocity.client.UnroutedRequestTarget;
import com.nivaro.velocity.engine.delta.DeltaStreamTarget;
import com.nivaro.velocity.processor.CheckpointMetadataTarget;
import com.nivaro.velocity.processor.FeedRecordTarget;
import com.nivaro.velocity.processor.PackedEntryTarget;
import com.nivaro.velocity.processor.SchemaChangeTarget;
import com.nivaro.velocity.processor.WindowChunkTarget;
import com.nivaro.velocity.processor.schema.CompiledSchemaTarget;
import com.nivaro.velocity.processor.schema.SchemaTextTarget;
import com.nivaro.velocity.server.metadata.MetadataTarget;
import com.nivaro.velocity.server.network.HelloTarget;
import com.nivaro.velocity.simulator.cluster.ClientRequestTarget;
import com.nivaro.velocity.simulator.cluster.PeerFrameTarget;
import com.nivaro.velocity.storage.backup.BackupCatalogTarget;
import com.nivaro.velocity.storage.checkpoint.CheckpointTransferTarget;
import com.nivaro.velocity.storage.checkpoint.ManifestTarget;
import com.nivaro.velocity.storage.history.index.IndexPageTarget;
import com.nivaro.velocity.storage.history.index.IndexStateTarget;
import com.nivaro.velocity.storage.history.segment.SegmentRecordTarget;
import com.nivaro.velocity.storage.history.segment.SegmentStateTarget;
import com.nivaro.velocity.storage.history.segment.block.SegmentPageTarget;
import com.nivaro.velocity.storage.wal.WalRecoveryTarget;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ClassLoadingMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The list of targets, and the entry points that Jazzer calls. */
public final class FuzzTargets {
    static final List<String> NAMES = List.of(
            "BackupCatalog",
            "CheckpointMetadata",
            "CheckpointTransfer",
            "ClientRequest",
            "CompiledSchema",
            "DeltaStream",
            "FeedRecord",
            "Hello",
            "IndexPage",
            "IndexState",
            "Manifest",
            "Metadata",
            "PackedEntry",
            "PeerFrame",
            "Response",
            "SchemaChange",
            "SchemaText",
            "SegmentPage",
            "SegmentRecord",
            "SegmentState",
            "Token",
            "UnroutedRequest",
            "WalRecovery",
            "WindowChunk");

    private static final long MAX_ALLOCATED_BYTES = 64 << 20;
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final ClassLoadingMXBean CLASSES = ManagementFactory.getClassLoadingMXBean();

    private static FuzzTarget fuzzedTarget;

    private FuzzTargets() {}

    /** {@code arguments} are the target's name and its corpus directory, to which the seeds are added. */
    public static void fuzzerInitialize(String[] arguments) throws IOException {
        Path corpusDirectory = Path.of(arguments[1]);
        fuzzedTarget = createTarget(arguments[0], Files.createDirectories(corpusDirectory.resolveSibling("files")));
        List<byte[]> seeds = fuzzedTarget.createSeeds();
        for (int index = 0; index < seeds.size(); index++) {
            Files.write(corpusDirectory.resolve("seed-" + index), seeds.get(index));
        }
    }

    /**
     * Jazzer instruments a class on the thread that loads it, which allocates megabytes. Any input can load classes,
     * also by triggering a JIT compilation. An input that has done so and is over the limit is measured again.
     */
    public static void fuzzerTestOneInput(byte[] input) throws IOException {
        long classCount = CLASSES.getTotalLoadedClassCount();
        long allocatedBytes = measureAllocatedBytes(fuzzedTarget, input);
        if (allocatedBytes >= MAX_ALLOCATED_BYTES && CLASSES.getTotalLoadedClassCount() > classCount) {
            allocatedBytes = measureAllocatedBytes(fuzzedTarget, input);
        }
        assertWithinLimit(allocatedBytes);
    }

    static FuzzTarget createTarget(String name, Path directory) throws IOException {
        return switch (name) {
            case "BackupCatalog" -> new BackupCatalogTarget();
            case "CheckpointMetadata" -> new CheckpointMetadataTarget();
            case "CheckpointTransfer" -> new CheckpointTransferTarget(directory);
            case "ClientRequest" -> new ClientRequestTarget();
            case "CompiledSchema" -> new CompiledSchemaTarget();
            case "DeltaStream" -> new DeltaStreamTarget();
            case "FeedRecord" -> new FeedRecordTarget();
            case "Hello" -> new HelloTarget(directory);
            case "IndexPage" -> new IndexPageTarget();
            case "IndexState" -> new IndexStateTarget();
            case "Manifest" -> new ManifestTarget(directory);
            case "Metadata" -> new MetadataTarget();
            case "PackedEntry" -> new PackedEntryTarget();
            case "PeerFrame" -> new PeerFrameTarget();
            case "Response" -> new ResponseTarget();
            case "SchemaChange" -> new SchemaChangeTarget();
            case "SchemaText" -> new SchemaTextTarget();
            case "SegmentPage" -> new SegmentPageTarget(directory);
            case "SegmentRecord" -> new SegmentRecordTarget(directory);
            case "SegmentState" -> new SegmentStateTarget(directory);
            case "Token" -> new TokenTarget();
            case "UnroutedRequest" -> new UnroutedRequestTarget();
            case "WalRecovery" -> new WalRecoveryTarget(directory);
            case "WindowChunk" -> new WindowChunkTarget();
            default -> throw new IllegalArgumentException("unknown target '%s'; expected %s".formatted(name, NAMES));
        };
    }

    static void runWithAllocationLimit(FuzzTarget target, byte[] input) throws IOException {
        assertWithinLimit(measureAllocatedBytes(target, input));
    }

    private static long measureAllocatedBytes(FuzzTarget target, byte[] input) throws IOException {
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        target.runInput(input);
        return THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    }

    private static void assertWithinLimit(long allocatedBytes) {
        assertThat(allocatedBytes).as("bytes allocated for one input").isLessThan(MAX_ALLOCATED_BYTES);
    }
}
