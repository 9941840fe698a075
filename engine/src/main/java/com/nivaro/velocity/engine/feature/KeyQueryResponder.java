package com.nivaro.velocity.engine.feature;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.delta.SourceProofs;
import com.nivaro.velocity.engine.read.SecondaryKeyReader;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongHashSet;

/**
 * Answers the {@link KeyQueries} for the replicas of one shard, and keeps their proofs recent while queries arrive.
 *
 * <p>A {@link PeerMessageType#KEY_VALUES} has the {@code var} revision of the replica's schema. Each reply then has the
 * {@code i64} id of its call, its {@code var} slot, a {@code bool} that is false if a fresher reply may follow, a {@code var} offset
 * after which no event of the call's partition is reflected, and the {@code var} length and content of a key of a {@link FeatureAnswer}.
 */
final class KeyQueryResponder {
    /** A reply with a higher staleness ignores the deltas of other keys, and can be preliminary. */
    private static final long TARGET_STALENESS_MILLIS = 18;

    /** Staleness is measured from the call, so a later reply has less. Most of this time passes during the call's commit. */
    private static final long MAX_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(9);

    /** A higher staleness means a fault or an overload, which neither a closer look nor waiting cures. */
    private static final long MAX_IMPROVABLE_STALENESS_MILLIS = 30;

    private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    // Rounds continue at a longer interval after the last query, because the delta of the next one can overtake a new
    // round.
    private static final long IDLE_ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
    private static final long IDLE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long ROUND_LINGER_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** After rounds have resumed, queries wait this long for the first. A later proof means a fault, which waiting does not cure. */
    private static final long FIRST_ROUND_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** The size of a batch, and about the number of queries whose keys are prefetched together. */
    private static final int PREFETCH_COUNT = 32;

    private static final int MAX_MESSAGE_BYTES = 128 * 1024;

    private static final int MIN_LARGE_REPLY_BYTES = 4096;

    /** A query has about 30 bytes and its reply up to 1 MiB, so their number bounds neither time nor memory. */
    private static final int MAX_LARGE_BYTES_PER_POLL = 2 << 20;

    private record Batch(
            int partition, int originNodeId, int originPartition, int triedZoneCount, List<KeyQuery> queries) {
        Batch withQueries(List<KeyQuery> newQueries) {
            return new Batch(partition, originNodeId, originPartition, triedZoneCount, newQueries);
        }
    }

    /** Queries that got a preliminary reply at {@code callNanos}. Their calls began before that, and before {@code round}. */
    private record HeldBatch(Batch batch, long callNanos, long round, long deadlineNanos) {}

    private final ShardContext context;
    private final SourceProofs proofs;
    private final ReplicaLookup replicas;
    private final List<Batch> batches = new ArrayList<>();
    private final List<HeldBatch> heldBatches = new ArrayList<>();
    private final ByteWriter replies = new ByteWriter();
    /** The kinds of key that have had a large reply in this poll; see {@link #computeKeyKind}. */
    private final LongHashSet largeKeyKinds = new LongHashSet();

    private long largeReplyBytes;
    private long roundsEndNanos = Instants.NEVER;
    private long firstRoundDeadlineNanos = Instants.NEVER;
    private long nextRoundNanos;

    KeyQueryResponder(ShardContext context, SourceProofs proofs, ReplicaLookup replicas) {
        this.context = context;
        this.proofs = proofs;
        this.replicas = replicas;
    }

    /** Queues the queries until the next poll, whose reading of the clocks their staleness needs. */
    void receiveQueries(int fromNodeId, int partition, ByteReader body) {
        int originPartition = context.readPartition(body);
        int triedZoneCount = body.readByte();
        while (body.hasRemaining()) {
            List<KeyQuery> queries = new ArrayList<>(4);
            while (body.hasRemaining() && queries.size() < PREFETCH_COUNT) {
                queries.add(KeyQuery.read(context, body));
            }
            batches.add(new Batch(partition, fromNodeId, originPartition, triedZoneCount, queries));
        }
    }

    /** Answers the queued queries, and returns the next deadline. It precedes the polls of the replicas, which can apply their events. */
    long answerQueries(long nowNanos) {
        if (largeReplyBytes > 0) {
            largeReplyBytes = 0;
            largeKeyKinds.clear();
        }
        if (!batches.isEmpty()) {
            if (nowNanos >= roundsEndNanos) {
                firstRoundDeadlineNanos = nowNanos + FIRST_ROUND_TIMEOUT_NANOS;
                nextRoundNanos = nowNanos;
            }
            roundsEndNanos = nowNanos + ROUND_LINGER_NANOS;
            for (int index = 0, prefetchedEnd = 0; index < batches.size(); index++) {
                prefetchedEnd = index < prefetchedEnd ? prefetchedEnd : prefetchBatches(index);
                answerBatch(batches.get(index), nowNanos);
            }
            batches.clear();
        }
        if (nowNanos >= roundsEndNanos) {
            return Instants.NO_DEADLINE;
        }
        if (nowNanos >= nextRoundNanos) {
            proofs.requestRound();
            boolean isIdle = roundsEndNanos - nowNanos < ROUND_LINGER_NANOS - IDLE_DELAY_NANOS;
            nextRoundNanos =
                    Instants.getNextMultiple(nowNanos, isIdle ? IDLE_ROUND_INTERVAL_NANOS : ROUND_INTERVAL_NANOS);
        }
        return nextRoundNanos;
    }

    /** Gives the held queries their final reply, if that is due. */
    void answerHeldQueries(long nowNanos) {
        if (!heldBatches.isEmpty()) {
            heldBatches.removeIf(held -> tryAnswerHeld(held, nowNanos));
        }
    }

    /** Announces the keys of several batches, because one often has a single query. Returns the index of the next batch. */
    private int prefetchBatches(int firstIndex) {
        int index = firstIndex;
        for (int queryCount = 0; index < batches.size() && queryCount < PREFETCH_COUNT; index++) {
            Batch batch = batches.get(index);
            SecondaryKeyReader reader = replicas.findReader(batch.partition);
            if (reader != null) {
                batch.queries.forEach(query -> reader.prefetchKey(query.key()));
                queryCount += batch.queries.size();
            }
        }
        return index;
    }

    private void answerBatch(Batch batch, long nowNanos) {
        SecondaryKeyReader reader = replicas.findReader(batch.partition);
        if (reader == null || !reader.canAnswer(nowNanos)) {
            returnBatch(batch);
            return;
        }
        long commonMillis = reader.measureStalenessMillis(nowNanos);
        boolean measuresEachKey = commonMillis > TARGET_STALENESS_MILLIS
                && reader.measureProofAgeMillis(nowNanos) <= MAX_IMPROVABLE_STALENESS_MILLIS;
        List<KeyQuery> heldQueries = new ArrayList<>();
        for (KeyQuery query : batch.queries) {
            long stalenessMillis =
                    measuresEachKey ? reader.measureStalenessMillis(query.key(), nowNanos) : commonMillis;
            boolean isHeld = stalenessMillis > TARGET_STALENESS_MILLIS
                    && (stalenessMillis <= MAX_IMPROVABLE_STALENESS_MILLIS || nowNanos < firstRoundDeadlineNanos);
            addReply(batch, query, reader, stalenessMillis, !isHeld);
            if (isHeld) {
                heldQueries.add(query);
            }
        }
        sendReplies(batch, reader);
        if (!heldQueries.isEmpty()) {
            heldBatches.add(new HeldBatch(
                    batch.withQueries(heldQueries),
                    nowNanos,
                    proofs.requestRound(),
                    Math.max(nowNanos + MAX_HOLD_NANOS, firstRoundDeadlineNanos)));
        }
    }

    /** Returns whether every query of {@code held} has its final reply. */
    private boolean tryAnswerHeld(HeldBatch held, long nowNanos) {
        Batch batch = held.batch;
        SecondaryKeyReader reader = replicas.findReader(batch.partition);
        if (reader == null || !reader.canAnswer(nowNanos)) {
            returnBatch(batch);
            return true;
        }
        boolean hasTimedOut = nowNanos >= held.deadlineNanos;
        if (!hasTimedOut && reader.measureProofAgeMillis(held.callNanos) > TARGET_STALENESS_MILLIS) {
            return false;
        }
        batch.queries.removeIf(query -> {
            long stalenessMillis = reader.isConfirmed(query.key(), held.round)
                    ? 0
                    : reader.measureStalenessMillis(query.key(), held.callNanos);
            boolean isDue = hasTimedOut || stalenessMillis <= TARGET_STALENESS_MILLIS;
            if (isDue) {
                addReply(batch, query, reader, stalenessMillis, true);
            }
            return isDue;
        });
        sendReplies(batch, reader);
        return batch.queries.isEmpty();
    }

    /** The origin asks the next zone itself, because this node may be cut off from that. */
    private void returnBatch(Batch batch) {
        if (canReachOrigin(batch)) {
            ByteWriter message = context.messenger()
                    .beginMessage(PeerMessageType.RETURNED_QUERIES, batch.originNodeId, batch.originPartition)
                    .writeVarLong(batch.partition)
                    .writeByte(batch.triedZoneCount + 1);
            batch.queries.forEach(query -> query.write(message));
            context.messenger().endMessage();
        }
    }

    private void addReply(
            Batch batch, KeyQuery query, SecondaryKeyReader reader, long stalenessMillis, boolean isFinal) {
        long maxSourceOffset = reader.getState().getInbox().getMaxAppliedOffset(query.source());
        replies.writeLong(query.callId()).writeVarLong(query.slot()).writeBoolean(isFinal);
        int prefixOffset = SizePrefix.beginContent(replies.writeVarLong(maxSourceOffset));
        boolean exceedsBound =
                largeReplyBytes >= MAX_LARGE_BYTES_PER_POLL && largeKeyKinds.contains(computeKeyKind(query));
        if (stalenessMillis != SecondaryKeyReader.UNKNOWN_STALENESS && !exceedsBound) {
            reader.writeKey(query.key(), stalenessMillis, replies);
        }
        if (replies.getSize() - prefixOffset >= MIN_LARGE_REPLY_BYTES) {
            largeReplyBytes += replies.getSize() - prefixOffset;
            largeKeyKinds.add(computeKeyKind(query));
        }
        SizePrefix.endContent(replies, prefixOffset);
        if (replies.getSize() >= MAX_MESSAGE_BYTES) {
            sendReplies(batch, reader);
        }
    }

    /** Identifies a key's declaration, because the size of a reply is known only once it is written. */
    private static long computeKeyKind(KeyQuery query) {
        return (long) query.key().streamId() << Integer.SIZE | query.key().keyIndex();
    }

    private void sendReplies(Batch batch, SecondaryKeyReader reader) {
        if (!replies.isEmpty() && canReachOrigin(batch)) {
            context.messenger()
                    .beginMessage(PeerMessageType.KEY_VALUES, batch.originNodeId, batch.originPartition)
                    .writeVarLong(reader.getState().getSchema().getRevision())
                    .writeBytes(replies.getArray(), 0, replies.getSize());
            context.messenger().endMessage();
        }
        replies.clear();
    }

    private boolean canReachOrigin(Batch batch) {
        return context.getLayout().findNode(batch.originNodeId) != null
                && context.messenger().isWritable(batch.originNodeId);
    }
}
