package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.checkpoint.ReplicaState;
import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.PeerMessenger;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.delta.BlockSearch;
import com.nivaro.velocity.processor.delta.Outbox;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers a {@link DeltaFetcher} for one source replica, from memory or from the blocks that its outbox has spilled. */
final class BatchResponder {
    private record BatchRequest(int nodeId, int destination, long afterSequence) {}

    private final ShardContext context;
    private final ReplicaState replicaState;

    /** The destinations for which a lookup is running. Their further requests are dropped, and repeated. */
    private final BitSet waitingDestinations = new BitSet();

    private boolean isClosed;

    BatchResponder(ShardContext context, ReplicaState replicaState) {
        this.context = context;
        this.replicaState = replicaState;
    }

    static void sendRequest(PeerMessenger messenger, int nodeId, int source, int destination, long afterSequence) {
        messenger
                .beginMessage(PeerMessageType.BATCH_REQUEST, nodeId, source)
                .writeVarLong(destination)
                .writeVarLong(afterSequence);
        messenger.endMessage();
    }

    void receiveRequest(int fromNodeId, ByteReader body) {
        BatchRequest request = new BatchRequest(fromNodeId, context.readPartition(body), body.readCounter());
        PartitionState state = replicaState.getState();
        BlockSearch search = state.getOutbox().createBlockSearch(request.destination, request.afterSequence);
        if (search == null) {
            state.writeDeltaBatch(request.destination, request.afterSequence, Outbox.BLOCK_BYTES, beginReply(request));
            context.messenger().endMessage();
        } else if (!waitingDestinations.get(request.destination)) {
            continueSearch(request, search);
        }
    }

    void close() {
        isClosed = true;
    }

    private void continueSearch(BatchRequest request, BlockSearch search) {
        byte[] key = search.findNextKey();
        if (key == null) {
            return;
        }
        PartitionState state = replicaState.getState();
        byte[] recent = state.findRecentRecord(key);
        if (recent != null) {
            checkRecord(request, search, recent);
            return;
        }
        waitingDestinations.set(request.destination);
        replicaState.getStorage().readRecords(List.of(key), values -> {
            waitingDestinations.clear(request.destination);
            if (values != null && !isClosed && state.equals(replicaState.getState())) {
                checkRecord(request, search, values.getFirst());
            }
        });
    }

    private void checkRecord(BatchRequest request, BlockSearch search, byte @Nullable [] record) {
        if (search.checkRecord(record) && record != null) {
            Outbox outbox = replicaState.getState().getOutbox();
            outbox.writeSpilledBatch(request.destination, request.afterSequence, record, beginReply(request));
            context.messenger().endMessage();
        } else {
            continueSearch(request, search);
        }
    }

    private ByteWriter beginReply(BatchRequest request) {
        return context.messenger()
                .beginMessage(PeerMessageType.DELTA_BATCH, request.nodeId, request.destination)
                .writeVarLong(replicaState.getState().getTrimmedSequence(request.destination));
    }
}
