package com.nivaro.velocity.peers.aeron;

import static com.nivaro.velocity.peers.aeron.AeronSettings.ARCHIVE_PORT_OFFSET;
import static com.nivaro.velocity.peers.aeron.AeronSettings.INGRESS_PORT_OFFSET;

import io.aeron.Aeron;
import io.aeron.archive.Archive;
import io.aeron.archive.ArchiveThreadingMode;
import io.aeron.archive.checksum.Checksums;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.concurrent.NoOpLock;

/**
 * The process of one zone. For each shard, which is a separate Aeron cluster, it runs a media driver, an archive, a
 * consensus module and the service. Arguments: the member id, the data directory, the {@link WindowCapacity}, then
 * settings as NAME=VALUE.
 */
final class AeronMember {
    static final String READY_LINE = "member is ready";

    private static final String LOCAL_CONTROL_CHANNEL = "aeron:ipc?term-length=64k";
    private static final String SNAPSHOT_CHANNEL = "aeron:ipc?alias=snapshot|term-length=16m|mtu=65504";

    private AeronMember() {}

    public static void main(String[] arguments) {
        Thread.setDefaultUncaughtExceptionHandler((_, error) -> AeronSettings.handleError(error));
        AeronSettings settings = AeronSettings.parseArguments(List.of(arguments).subList(3, arguments.length));
        // Allocation takes seconds, so it precedes the start of any election.
        List<WindowState> states = IntStream.range(0, settings.getInt("shard_count"))
                .mapToObj(_ -> new WindowState(WindowCapacity.parseArgument(arguments[2])))
                .toList();
        for (int shard = 0; shard < states.size(); shard++) {
            startShard(settings, Integer.parseInt(arguments[0]), shard, Path.of(arguments[1]), states.get(shard));
        }
        System.out.println(READY_LINE);
    }

    static File getClusterDirectory(Path dataDirectory, int shard) {
        return dataDirectory.resolve("cluster-" + shard).toFile();
    }

    private static void startShard(
            AeronSettings settings, int member, int shard, Path dataDirectory, WindowState state) {
        String name = "member-%s-%s".formatted(member, shard);
        MediaDriver driver = MediaDriver.launch(
                settings.createDriverContext(name, ThreadingMode.valueOf(settings.getText("driver_threading")))
                        .sharedIdleStrategy(settings.createIdleStrategy("idle_strategy"))
                        .sharedNetworkIdleStrategy(settings.createIdleStrategy("idle_strategy"))
                        .senderIdleStrategy(settings.createIdleStrategy("idle_strategy"))
                        .receiverIdleStrategy(settings.createIdleStrategy("idle_strategy")));
        // Mark files are memory-mapped and written by the duty cycles, which writeback on a disk would block.
        File markFileDirectory = settings.getMemoryDirectory(name + "-marks").toFile();
        String replicationChannel = "aeron:udp?endpoint=" + settings.getHosts().get(member) + ":0";
        Archive.launch(new Archive.Context()
                .aeronDirectoryName(driver.aeronDirectoryName())
                .archiveDir(dataDirectory.resolve("archive-" + shard).toFile())
                .markFileDir(markFileDirectory)
                .controlChannel("aeron:udp?term-length=64k|endpoint="
                        + settings.formatEndpoint(member, shard, ARCHIVE_PORT_OFFSET))
                .localControlChannel(LOCAL_CONTROL_CHANNEL)
                .replicationChannel(replicationChannel)
                .recordingEventsEnabled(false)
                .fileSyncLevel(settings.getInt("file_sync_level"))
                .catalogFileSyncLevel(settings.getInt("file_sync_level"))
                .segmentFileLength(settings.getInt("segment_file_length"))
                .fileIoMaxLength(settings.getInt("file_io_max_length"))
                .recordChecksum(Checksums.crc32c())
                .replayChecksum(Checksums.crc32c())
                .threadingMode(ArchiveThreadingMode.SHARED)
                .idleStrategySupplier(() -> settings.createIdleStrategy("idle_strategy"))
                .errorHandler(AeronSettings::handleError));
        AeronArchive.Context archiveClient = new AeronArchive.Context()
                .lock(NoOpLock.INSTANCE)
                .controlRequestChannel(LOCAL_CONTROL_CHANNEL)
                .controlResponseChannel(LOCAL_CONTROL_CHANNEL);
        // An appointed leader spreads the shards' leaders over the zones, but it disables failover.
        int leaderId = settings.getInt("shard_count") == 1
                ? Aeron.NULL_VALUE
                : shard % settings.getHosts().size();
        ConsensusModule.launch(new ConsensusModule.Context()
                .aeronDirectoryName(driver.aeronDirectoryName())
                .clusterDir(getClusterDirectory(dataDirectory, shard))
                .markFileDir(markFileDirectory)
                .clusterMemberId(member)
                .clusterMembers(formatMembers(settings, shard))
                .appointedLeaderId(leaderId)
                .startupCanvassTimeoutNs(TimeUnit.MINUTES.toNanos(2))
                .ingressChannel(settings.formatDataChannel("session_term_length"))
                .logChannel(settings.formatDataChannel("log_term_length"))
                .replicationChannel(replicationChannel)
                .snapshotChannel(SNAPSHOT_CHANNEL)
                .maxConcurrentSessions(100)
                .fileSyncLevel(settings.getInt("file_sync_level"))
                .archiveContext(archiveClient.clone())
                .idleStrategySupplier(() -> settings.createIdleStrategy("idle_strategy"))
                .errorHandler(AeronSettings::handleError));
        ClusteredServiceContainer.launch(new ClusteredServiceContainer.Context()
                .aeronDirectoryName(driver.aeronDirectoryName())
                .clusterDir(getClusterDirectory(dataDirectory, shard))
                .markFileDir(markFileDirectory)
                .snapshotChannel(SNAPSHOT_CHANNEL)
                .archiveContext(archiveClient.clone())
                .clusteredService(new AuthorizationService(state))
                .idleStrategySupplier(() -> settings.createIdleStrategy("idle_strategy"))
                .errorHandler(AeronSettings::handleError));
    }

    private static String formatMembers(AeronSettings settings, int shard) {
        return IntStream.range(0, settings.getHosts().size())
                .mapToObj(member -> IntStream.rangeClosed(INGRESS_PORT_OFFSET, ARCHIVE_PORT_OFFSET)
                        .mapToObj(portOffset -> settings.formatEndpoint(member, shard, portOffset))
                        .collect(Collectors.joining(",", member + ",", "")))
                .collect(Collectors.joining("|"));
    }
}
