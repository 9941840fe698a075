package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.delta.DeltaBatchHeader;
import com.nivaro.velocity.processor.delta.DeltaRun;
import com.nivaro.velocity.processor.delta.Inbox;
import com.nivaro.velocity.processor.delta.Outbox;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Logs the deltas that reach an owner, in order per source. The runs of all sources since the last poll share one
 * command. It drops what it cannot log next, and has the {@link DeltaFetcher} ask for that again.
 */
final class DeltaReceiver {
    private static final int MAX_STAGED_BYTES = 2 * Outbox.BLOCK_BYTES;

    final int partition;
    private final CommandLog log;

    private final PartitionState state;
    private final BooleanSupplier isLogAvailable;
    private final DeltaFetcher fetcher;
    private final ByteWriter stagedRuns = new ByteWriter();

    /** By source: the last delta that is applied, in an entry of this epoch, or staged. */
    private final long[] loggedSequences;

    /** By source, from its first lag on. */
    private final DeltaFetcher.@Nullable Lag[] lags;

    /** {@code isLogAvailable} tells whether {@code log} can take a command without overload. */
    DeltaReceiver(
            int partition,
            int partitionCount,
            PartitionState state,
            CommandLog log,
            BooleanSupplier isLogAvailable,
            DeltaFetcher fetcher) {
        this.partition = partition;
        this.state = state;
        this.log = log;
        this.isLogAvailable = isLogAvailable;
        this.fetcher = fetcher;
        loggedSequences = new long[partitionCount];
        Arrays.setAll(loggedSequences, state::getDeliveredSequence);
        lags = new DeltaFetcher.Lag[partitionCount];
    }

    long getLoggedSequence(int source) {
        return loggedSequences[source];
    }

    /** A step of log time waits until the log is idle. */
    boolean canLog() {
        return isLogAvailable.getAsBoolean() && !log.isSteppingTime();
    }

    /** Stages {@code run}, whose source must exist, unless it follows a gap or has a newer schema. */
    void receiveRun(DeltaRun run, long schemaVersion, long nowNanos) {
        int source = run.getSource();
        if (run.getLastSequence() <= loggedSequences[source]) {
            return;
        }
        if (run.getPreviousSequence() <= loggedSequences[source]
                && schemaVersion <= state.getSchema().getRevision()
                && (stagedRuns.getSize() < MAX_STAGED_BYTES || tryLogStagedRuns(nowNanos))) {
            state.getInbox().writeRun(run, stagedRuns);
            loggedSequences[source] = run.getLastSequence();
        } else {
            fetcher.addCredit(run.getDeltaBytes());
        }
    }

    /** Records that {@code source} has the deltas through {@code lastSequence}. */
    void recordNotice(int source, long lastSequence) {
        if (lastSequence > loggedSequences[source]) {
            DeltaFetcher.Lag lag = lags[source];
            if (lag == null) {
                lag = new DeltaFetcher.Lag(this, source);
                lags[source] = lag;
            }
            fetcher.recordLag(lag, lastSequence);
        }
    }

    void forgetNotices(int source) {
        DeltaFetcher.Lag lag = lags[source];
        if (lag != null) {
            lag.cancel();
        }
    }

    /**
     * Logs a fetched batch. A source trims only what this partition has committed, so {@code trimmedSequence} is logged
     * unless an operator has accepted the loss of committed entries; the deltas through it are then given up.
     */
    void receiveBatch(long trimmedSequence, ByteReader batch, long nowNanos) {
        int batchBytes = batch.getRemaining();
        DeltaBatchHeader header =
                DeltaBatchHeader.read(new ByteReader(batch.getArray(), batch.getOffset(), batchBytes));
        int source = header.source();
        if (source >= loggedSequences.length) {
            throw new MalformedDataException("source partition=%s does not exist".formatted(source));
        }
        // A skip waits for the source's revision too, because its mark covers only the columns that exist here.
        if (header.schemaVersion() > state.getSchema().getRevision() || !canLog() || !tryLogStagedRuns(nowNanos)) {
            return;
        }
        long previousSequence = loggedSequences[source];
        if (trimmedSequence > previousSequence) {
            log.addInternalCommand(Inbox::writeInexactCommand, nowNanos);
            log.addInternalCommand(entry -> state.writeSkipCommand(source, trimmedSequence, entry), nowNanos);
            loggedSequences[source] = trimmedSequence;
        }
        if (header.previousSequence() <= loggedSequences[source] && header.lastSequence() > loggedSequences[source]) {
            log.addInternalCommand(entry -> state.writeDeliverCommand(batch, entry), nowNanos);
            loggedSequences[source] = header.lastSequence();
        }
        DeltaFetcher.Lag lag = lags[source];
        if (lag != null && loggedSequences[source] > previousSequence) {
            fetcher.recordProgress(lag, batchBytes, Math.min(batchBytes, loggedSequences[source] - previousSequence));
        }
    }

    /** Returns false if runs remain staged. */
    boolean tryLogStagedRuns(long nowNanos) {
        if (!stagedRuns.isEmpty() && canLog()) {
            log.addInternalCommand(this::writeStagedCommand, nowNanos);
            stagedRuns.clear();
        }
        return stagedRuns.isEmpty();
    }

    private void writeStagedCommand(ByteWriter entry) {
        CommandType.DELIVER_RUNS.writeCommand(stagedRuns.getArray(), 0, stagedRuns.getSize(), entry);
    }

    /** Ends the fetches of an owner whose epoch is over. */
    void close() {
        IntStream.range(0, lags.length).forEach(this::forgetNotices);
    }
}
