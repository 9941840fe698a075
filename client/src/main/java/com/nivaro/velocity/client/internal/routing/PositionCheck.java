package com.nivaro.velocity.client.internal.routing;

import com.nivaro.velocity.client.internal.codec.ReadHeader;
import com.nivaro.velocity.client.internal.codec.WrittenOffsets;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PositionStatus;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.ReadBounds;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The result of asking a partition whether it has kept an acknowledged offset.
 *
 * @param currentOffset the partition's own when it answered
 */
public record PositionCheck(int partition, long offset, PositionStatus status, long currentOffset) {
    /**
     * Checks {@code offset} through requests that {@code sender} starts.
     *
     * @param reportsLoss whether a lost offset also stops the partition's decisions, if the credential may decide
     */
    public static CompletableFuture<PositionCheck> checkOffset(
            Consumer<Request<?>> sender, int partition, long offset, boolean reportsLoss, long deadlineNanos) {
        ByteWriter body = new ByteWriter();
        ReadBounds.write(body, 0, partition, new long[0]);
        Request<PositionCheck> read = new Request<>(
                Request.Kind.READ,
                FrameType.READ_POSITION,
                partition,
                body.writeVarLong(offset),
                deadlineNanos,
                (answer, answerPartition, nodeId) -> {
                    long currentOffset =
                            ReadHeader.read(answer, partition).position().offset();
                    return new PositionCheck(partition, offset, answer.readEnum(PositionStatus.class), currentOffset);
                });
        sender.accept(read);
        return read.thenCompose(check -> reportsLoss && check.status == PositionStatus.LOST
                ? check.reportLoss(sender, deadlineNanos)
                : CompletableFuture.completedFuture(check));
    }

    /** Adopts the result for an offset that this client has written. */
    public void recordStatus(WrittenOffsets writtenOffsets) {
        writtenOffsets.recordStatus(partition, offset, status, currentOffset);
    }

    /** Returns the error for a request that depends on the offset, which is not kept. */
    public VelocityException createError() {
        String cause = status == PositionStatus.LOST
                ? "is lost, as after a rollback of two disks; an operator must reconcile and run `velocity restore accept`"
                : "was given up by an operator";
        return new VelocityException(
                ErrorCode.INVALID_TOKEN,
                "the acknowledged offset=%s of partition=%s %s".formatted(offset, partition, cause));
    }

    private CompletableFuture<PositionCheck> reportLoss(Consumer<Request<?>> sender, long deadlineNanos) {
        Request<PositionCheck> report = new Request<>(
                Request.Kind.WRITE,
                FrameType.REPORT_LOST_POSITION,
                partition,
                new ByteWriter().writeVarLong(offset),
                deadlineNanos,
                // Since the read, a new command can have taken an offset that was beyond the end.
                (answer, answerPartition, nodeId) -> answer.readEnum(PositionStatus.class) == PositionStatus.GIVEN_UP
                        ? new PositionCheck(partition, offset, PositionStatus.GIVEN_UP, currentOffset)
                        : this);
        sender.accept(report);
        return report.exceptionallyCompose(
                failure -> failure instanceof VelocityException refusal && refusal.getCode() == ErrorCode.FORBIDDEN
                        ? CompletableFuture.completedFuture(this)
                        : CompletableFuture.failedFuture(failure));
    }
}
