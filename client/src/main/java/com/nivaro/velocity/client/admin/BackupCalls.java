package com.nivaro.velocity.client.admin;

import com.nivaro.velocity.client.internal.call.Call;
import com.nivaro.velocity.client.internal.call.FutureResults;
import com.nivaro.velocity.client.internal.call.ReadConstraints;
import com.nivaro.velocity.client.internal.codec.FieldCodec;
import com.nivaro.velocity.client.internal.codec.ReadHeader;
import com.nivaro.velocity.client.internal.routing.Request;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.SchemaAcceptance;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.ArchiveReport;
import com.nivaro.velocity.protocol.frame.BackupStep;
import com.nivaro.velocity.protocol.frame.BackupTicket;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.LogPage;
import com.nivaro.velocity.protocol.frame.LogRequest;
import com.nivaro.velocity.protocol.upgrade.Feature;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The requests of {@code velocity backup} and {@code velocity restore accept}. */
public final class BackupCalls {
    private record ReadTime(int nodeId, long asOf) {}

    private BackupCalls() {}

    /** Returns the sum of the sizes that the replicas report. Skips the partitions with {@code NO_NODE}. */
    public static CompletableFuture<Long> runStep(
            Call call, BackupTicket ticket, BackupStep step, List<Integer> nodeIdByPartition) {
        ByteWriter body = ticket.write(new ByteWriter()).writeByte(step.getCode());
        List<CompletableFuture<Long>> answers = new ArrayList<>();
        for (int partition = 0; partition < nodeIdByPartition.size(); partition++) {
            int nodeId = nodeIdByPartition.get(partition);
            if (nodeId == NodeAddress.NO_NODE) {
                continue;
            }
            if (partition >= call.cluster().getLayout().getPartitionCount() || !call.hasReplica(nodeId, partition)) {
                return CompletableFuture.failedFuture(new VelocityException(
                        ErrorCode.INVALID_INPUT,
                        "node id=%s holds no replica of partition=%s".formatted(nodeId, partition)));
            }
            Request<Long> request = new Request<>(
                    Request.Kind.OPERATOR,
                    FrameType.BACKUP_STEP,
                    partition,
                    body,
                    call.deadlineNanos(),
                    (answer, answerPartition, answerNodeId) -> step == BackupStep.PREPARE ? 0 : answer.readVarLong());
            request.pinnedNodeId = nodeId;
            answers.add(call.submitter().submit(request));
        }
        return FutureResults.whenAllDone(
                answers,
                () -> answers.stream().mapToLong(FutureResults::getResult).sum());
    }

    public static CompletableFuture<LogPage> readLog(Call call, int partition, int nodeId, LogRequest request) {
        return MetadataCalls.requireFeature(call, Feature.ARCHIVE)
                .thenCompose(active -> call.submitOperatorRequest(
                        FrameType.READ_LOG,
                        nodeId,
                        partition,
                        Request.NONE,
                        request.write(new ByteWriter()),
                        (answer, answerPartition, answerNodeId) -> LogPage.read(answer)));
    }

    public static CompletableFuture<Boolean> reportArchive(Call call, int partition, ArchiveReport report) {
        return call.submitWrite(
                FrameType.REPORT_ARCHIVE,
                partition,
                report.write(new ByteWriter()),
                (answer, answerPartition, nodeId) -> true);
    }

    /**
     * Returns the lowest {@code asOf} of a current read of each partition, but at most the cluster time of the node that
     * answered, because {@code asOf} is log time while that is ahead. An outcome can be looked up in any partition,
     * and no stored one can match the lookup, and so refuse it, because no stream has its id.
     */
    public static CompletableFuture<Instant> readClusterTime(Call call) {
        ByteWriter query = new ByteWriter();
        FieldCodec.writeKey(query, "the idempotency key", "any");
        query.writeVarLong(Integer.MAX_VALUE);
        List<CompletableFuture<ReadTime>> reads = IntStream.range(
                        0, call.cluster().getLayout().getPartitionCount())
                .mapToObj(partition -> call.submitRead(
                        FrameType.READ_OUTCOME,
                        partition,
                        false,
                        query,
                        ReadConstraints.CURRENT,
                        (answer, answerPartition, nodeId) -> new ReadTime(
                                nodeId, ReadHeader.read(answer, answerPartition).asOf())))
                .toList();
        return FutureResults.whenAllDone(
                        reads,
                        () -> reads.stream()
                                .map(FutureResults::getResult)
                                .min(Comparator.comparingLong(ReadTime::asOf))
                                .orElseThrow())
                .thenCompose(read -> OperatorCalls.getShardStatuses(call, read.nodeId())
                        .thenApply(statuses -> Instant.ofEpochMilli(Math.min(read.asOf(), getTimeMillis(statuses)))));
    }

    /** Falls back to the local clock if the node does not know cluster time, or its release does not report it. */
    private static long getTimeMillis(List<ShardStatus> statuses) {
        return statuses.stream()
                .flatMap(status -> Stream.ofNullable(status.counters().get(ShardStatus.CLUSTER_TIME_MILLIS)))
                .findFirst()
                .orElseGet(System::currentTimeMillis);
    }

    public static CompletableFuture<Optional<Instant>> acceptRestore(Call call) {
        List<CompletableFuture<Acceptance>> answers = new ArrayList<>();
        for (int partition = 0; partition < call.cluster().getLayout().getPartitionCount(); partition++) {
            answers.add(call.submitWrite(
                    FrameType.ACCEPT_RESTORE,
                    partition,
                    new ByteWriter(0),
                    (answer, answerPartition, nodeId) ->
                            new Acceptance(answer.readVarLong(), answer.hasRemaining() ? answer.readVarLong() : 0)));
        }
        return OperatorCalls.requireAllParts(answers).thenApply(ignored -> {
            List<Acceptance> acceptances =
                    answers.stream().map(FutureResults::getResult).toList();
            Optional<Instant> restoreSince = findLostSince(
                    acceptances.stream().map(Acceptance::restoreSinceMillis).toList());
            Optional<Instant> rollbackSince = acceptances.stream()
                    .map(Acceptance::rollbackSinceMillis)
                    .filter(millis -> millis > 0)
                    .min(Comparator.naturalOrder())
                    .map(Instant::ofEpochMilli);
            // Partitions keep reporting a loss that was accepted earlier.
            return Stream.concat(restoreSince.stream(), rollbackSince.stream()).max(Comparator.naturalOrder());
        });
    }

    /** A node of 0.3.0 shows a connector only the registrations of its own stream, so each stream gets one. */
    public static CompletableFuture<Optional<Instant>> acceptRestore(Call call, SchemaDescriptor latestSchema) {
        CompletableFuture<Optional<Instant>> result = acceptRestore(call);
        for (int streamId = 0; streamId < latestSchema.streams().size(); streamId++) {
            MetadataCommand command = SchemaAcceptance.createCommand(streamId, latestSchema.lossCount());
            result = result.thenCompose(lostSince -> lostSince.isEmpty() && latestSchema.lossCount() == 0
                    ? CompletableFuture.completedFuture(lostSince)
                    : MetadataCalls.submitCommand(call, command, false).thenApply(state -> lostSince));
        }
        return result;
    }

    /** One partition's starts of the intervals that a restore and a reported rollback have lost, or 0. */
    private record Acceptance(long restoreSinceMillis, long rollbackSinceMillis) {}

    /** A partition reports 0 unless it was restored. */
    private static Optional<Instant> findLostSince(List<Long> millisByPartition) {
        List<Integer> emptyPartitions = IntStream.range(0, millisByPartition.size())
                .filter(partition -> millisByPartition.get(partition) == 0)
                .boxed()
                .toList();
        if (emptyPartitions.size() == millisByPartition.size()) {
            return Optional.empty();
        }
        if (!emptyPartitions.isEmpty()) {
            throw new VelocityException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    ("the restore is accepted in %s of %s partitions, but partitions %s have no data of the backup, because"
                                    + " none of their nodes was restored; restore every node again")
                            .formatted(
                                    millisByPartition.size() - emptyPartitions.size(),
                                    millisByPartition.size(),
                                    emptyPartitions));
        }
        return Optional.of(Instant.ofEpochMilli(Collections.min(millisByPartition)));
    }
}
