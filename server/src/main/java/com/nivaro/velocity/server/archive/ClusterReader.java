package com.nivaro.velocity.server.archive;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.PositionStatus;
import com.nivaro.velocity.protocol.frame.ArchiveReport;
import com.nivaro.velocity.protocol.frame.LogPage;
import com.nivaro.velocity.protocol.frame.LogRequest;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.storage.archive.ArchiveClaims;
import com.nivaro.velocity.storage.archive.LogSection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Sends the requests of an archive to all partitions at once. */
final class ClusterReader {
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(5);

    /** What the partitions have logged about their archive, and their applied positions. */
    record Start(ArchiveClaims.Cluster cluster, List<LogPosition> positions) {}

    private record ClientReplicas(VelocityClient client, int partition) implements PartitionReader.Replicas {
        @Override
        public LogPage readLog(int zoneIndex, LogRequest request, Duration timeout) {
            int nodeId =
                    client.getLayout().getReplicas(partition).get(zoneIndex).id();
            return joinAll(List.of(client.readLogAsync(partition, nodeId, request, timeout)))
                    .getFirst();
        }

        @Override
        public PositionStatus checkOffset(long offset, boolean reportsLoss, Duration timeout) {
            return joinAll(List.of(client.checkArchivedOffsetAsync(partition, offset, reportsLoss, timeout)))
                    .getFirst();
        }
    }

    private final VelocityClient client;
    private final List<PartitionReader> readers;

    ClusterReader(VelocityClient client, long maxBufferedBytes) {
        this.client = client;
        int partitionCount = client.getLayout().getPartitionCount();
        var freeBytes = new AtomicLong(maxBufferedBytes);
        readers = IntStream.range(0, partitionCount)
                .mapToObj(partition -> new PartitionReader(
                        new ClientReplicas(client, partition), MonotonicClock::nanoTime, partition, freeBytes))
                .toList();
    }

    Start readStart() {
        List<LogPage> pages = callAll(PartitionReader::readStart);
        List<LogPage.Replica> replicas = pages.stream().map(LogPage::replica).toList();
        long archiveId =
                replicas.stream().mapToLong(LogPage.Replica::archiveId).max().orElseThrow();
        return new Start(
                new ArchiveClaims.Cluster(
                        client.getLayout().getClusterId(),
                        archiveId,
                        archiveId != 0 && replicas.stream().allMatch(replica -> replica.archiveId() == archiveId),
                        replicas.stream()
                                .mapToLong(LogPage.Replica::restoredFence)
                                .max()
                                .orElseThrow()),
                pages.stream()
                        .map(page -> new LogPosition(page.lastIndex(), page.lastEpoch()))
                        .toList());
    }

    /** Every partition's freshness round starts after this call. The others are read even if one fails. */
    List<LogPage.Replica> readBarrier() {
        return callAll(PartitionReader::readBarrier);
    }

    void restartAt(List<LogPosition> positions) {
        IntStream.range(0, readers.size())
                .forEach(partition -> readers.get(partition).restartAt(positions.get(partition)));
    }

    List<LogPosition> listEnds() {
        return readers.stream().map(PartitionReader::getEnd).toList();
    }

    /** Returns the offsets that the partitions must still have, with the cluster's id. */
    String formatWitnessedOffsets() {
        return readers.stream()
                .map(reader -> Long.toString(reader.getWitnessedOffset()))
                .collect(Collectors.joining(",", client.getLayout().getClusterId() + ",", ""));
    }

    /** Takes the result of an earlier follower's {@link #formatWitnessedOffsets}. It ignores any other text, and that of another cluster. */
    void adoptWitnessedOffsets(String text) {
        List<String> parts = List.of(text.split(",", -1));
        if (parts.size() == readers.size() + 1
                && parts.getFirst().equals(client.getLayout().getClusterId().toString())) {
            IntStream.range(0, readers.size())
                    .forEach(partition ->
                            readers.get(partition).setWitnessedOffset(Long.parseLong(parts.get(partition + 1))));
        }
    }

    boolean isFull() {
        return readers.stream().anyMatch(PartitionReader::isFull);
    }

    List<LogSection> takeSections() {
        return readers.stream()
                .flatMap(reader -> reader.takeSections().stream())
                .toList();
    }

    /** Returns once every partition has logged its report. */
    void sendReports(IntFunction<ArchiveReport> reportByPartition) {
        joinAll(IntStream.range(0, readers.size())
                .mapToObj(partition -> sendReportAsync(partition, reportByPartition.apply(partition)))
                .toList());
    }

    CompletableFuture<Boolean> sendReportAsync(int partition, ArchiveReport report) {
        return client.reportArchiveAsync(partition, report, REPORT_TIMEOUT);
    }

    private <T> List<T> callAll(Function<PartitionReader, T> call) {
        return joinAll(readers.stream()
                .map(reader -> CompletableFuture.supplyAsync(() -> call.apply(reader), Thread::startVirtualThread))
                .toList());
    }

    /** Waits for all, even after a failure. */
    private static <T> List<T> joinAll(List<CompletableFuture<T>> results) {
        try {
            CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                    .join();
            return results.stream().map(CompletableFuture::join).toList();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
    }
}
