package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.client.Futures;
import com.nivaro.velocity.client.RequestRouter;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestHeader;
import com.nivaro.velocity.protocol.frame.Responses;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A client's request that waits for a call of the node's {@link RequestRouter}. It counts against a budget until it is
 * answered, refused or passed on. Confined to the connection's thread.
 */
abstract class RouterCall<T> {
    private static final long MAX_PENDING_BYTES = 16 << 20;
    private static final int REQUEST_OVERHEAD_BYTES = 1024;

    /** The bytes of one shard's calls of one kind. Each kind has its own, because an unrouted decision waits for a check. */
    static final class Budget {
        private final String overloadMessage;
        private long pendingBytes;

        Budget(String overloadMessage) {
            this.overloadMessage = overloadMessage;
        }
    }

    final ClientConnection connection;
    final FrameType type;
    final long requestId;
    final int partition;
    final long startNanos = MonotonicClock.nanoTime();

    /** Set before {@link #submitCall}. */
    long deadlineNanos;

    private final Duration timeout;
    private final Budget budget;
    private int byteCount;

    RouterCall(Budget budget, ClientConnection connection, RequestHeader header) {
        this.budget = budget;
        this.connection = connection;
        type = header.getType();
        requestId = header.getRequestId();
        partition = header.getPartition();
        timeout = Duration.ofNanos(header.getTimeoutNanos());
    }

    /** Starts the call, or throws {@link VelocityException} or {@link MalformedDataException}. It may not keep {@code body}. */
    abstract CompletableFuture<T> submitCall(ByteReader body);

    /** Must lead to exactly one call of {@link #releaseBudget} or {@link #refuse}. */
    abstract void onResult(T result);

    /** Returns the code with which a request is refused whose call has ended with {@code failure}. */
    abstract ErrorCode translateFailure(Throwable failure);

    final void start(ByteReader body) {
        byteCount = body.getRemaining() + REQUEST_OVERHEAD_BYTES;
        budget.pendingBytes += byteCount;
        try {
            // This refuses a write whose timeout has passed in a pause.
            deadlineNanos =
                    startNanos + (type.isForwardable() ? connection.shortenTimeout(timeout) : timeout).toNanos();
            if (budget.pendingBytes > MAX_PENDING_BYTES) {
                throw new VelocityException(ErrorCode.OVERLOADED, budget.overloadMessage);
            }
            submitCall(body).whenCompleteAsync(this::finishCall, connection.channel.eventLoop());
        } catch (VelocityException refusal) {
            refuse(refusal.getCode(), refusal.getMessage());
        } catch (MalformedDataException exception) {
            refuse(ErrorCode.INVALID_INPUT, "malformed request: " + exception.getMessage());
        }
    }

    final void releaseBudget() {
        budget.pendingBytes -= byteCount;
    }

    final void refuse(ErrorCode code, @Nullable String message) {
        releaseBudget();
        Responses.writeError(connection.beginResponse(), requestId, code, String.valueOf(message));
    }

    private void finishCall(T result, @Nullable Throwable failure) {
        if (failure == null) {
            onResult(result);
        } else {
            Throwable cause = Futures.unwrapFailure(failure);
            refuse(translateFailure(cause), cause.getMessage());
        }
    }
}
