package com.nivaro.velocity.peers.aeron;

import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.Publication;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredService;
import io.aeron.logbuffer.FragmentHandler;
import io.aeron.logbuffer.Header;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Applies committed batches to the window on every member. Only the leader's responses are sent. */
final class AuthorizationService implements ClusteredService {
    private static final int SNAPSHOT_FRAGMENT_LIMIT = 16;

    private final WindowState state;
    private final UnsafeBuffer request = new UnsafeBuffer();
    private final UnsafeBuffer response = new UnsafeBuffer(ByteBuffer.allocateDirect(BatchFormat.MAX_MESSAGE_BYTES));

    @SuppressWarnings("NullAway.Init") // onStart precedes every other callback.
    private Cluster cluster;

    AuthorizationService(WindowState state) {
        this.state = state;
    }

    @Override
    public void onStart(Cluster cluster, @Nullable Image snapshotImage) {
        this.cluster = cluster;
        FragmentHandler handler = (buffer, offset, length, _) -> {
            request.wrap(buffer, offset, length);
            state.loadSnapshotMessage(request, response);
        };
        while (snapshotImage != null && !snapshotImage.isEndOfStream()) {
            cluster.idleStrategy().idle(snapshotImage.poll(handler, SNAPSHOT_FRAGMENT_LIMIT));
        }
    }

    @Override
    public void onSessionMessage(
            @Nullable ClientSession session,
            long timestamp,
            DirectBuffer buffer,
            int offset,
            int length,
            Header header) {
        request.wrap(buffer, offset, length);
        int responseBytes = state.applyBatch(timestamp, request, response);
        cluster.idleStrategy().reset();
        while (session != null && isRetryable(session.offer(response, 0, responseBytes))) {
            cluster.idleStrategy().idle();
        }
    }

    @Override
    public void onTakeSnapshot(ExclusivePublication publication) {
        state.writeSnapshot(publication.maxPayloadLength(), (message, length) -> {
            long result;
            while ((result = publication.offer(message, 0, length)) < 0) {
                if (!isRetryable(result)) {
                    throw new IllegalStateException("the snapshot failed: " + Publication.errorString(result));
                }
                cluster.idleStrategy().idle();
            }
        });
    }

    @Override
    public void onRoleChange(Cluster.Role role) {}

    @Override
    public void onSessionOpen(ClientSession session, long timestamp) {}

    @Override
    public void onSessionClose(ClientSession session, long timestamp, CloseReason reason) {}

    @Override
    public void onTimerEvent(long correlationId, long timestamp) {}

    @Override
    public void onTerminate(Cluster cluster) {}

    private static boolean isRetryable(long offerResult) {
        return offerResult == Publication.BACK_PRESSURED || offerResult == Publication.ADMIN_ACTION;
    }
}
