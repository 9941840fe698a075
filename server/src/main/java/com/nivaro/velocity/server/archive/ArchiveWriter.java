package com.nivaro.velocity.server.archive;

import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.storage.archive.ArchiveHeader;
import com.nivaro.velocity.storage.archive.ArchiveLog;
import com.nivaro.velocity.storage.archive.ErasureWatermark;
import com.nivaro.velocity.storage.archive.LogSection;
import com.nivaro.velocity.storage.archive.TakeoverRequest;
import com.nivaro.velocity.storage.archive.TargetProof;
import com.nivaro.velocity.storage.backup.ParallelTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Appends the objects that follow one claim, and keeps the {@link TargetProof} of the latest cut. One thread uses it at a time. */
final class ArchiveWriter {
    /** Suffices for a claim at one second per request, and is less than the default of {@code --max-lag}. */
    private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration TAKEOVER_POLL_INTERVAL = Duration.ofMillis(100);

    /** Returns when a request that has failed is to be repeated. */
    interface FailureHandler {
        void waitAfterFailure(IOException failure) throws InterruptedException;
    }

    /** Requests to the store that may be repeated. */
    private interface Step {
        void runStep() throws IOException;
    }

    private final ArchiveLog log;
    private final TargetProof proof;
    private final TakeoverRequest takeover;
    private final FailureHandler failureHandler;
    private final Consumer<String> progressListener;
    private ErasureWatermark watermark = ErasureWatermark.NONE;
    private String markerId = "";
    private String previousAnnotation = "";
    private String handledTakeoverVersion = "";
    private String takeoverVersion = "";

    /** Its nonce proves no stored cut, and is for the next. */
    private int nextSlot;

    private long nextToken;

    ArchiveWriter(ArchiveLog log, FailureHandler failureHandler, Consumer<String> progressListener) {
        this.log = log;
        this.failureHandler = failureHandler;
        this.progressListener = progressListener;
        proof = new TargetProof(log.store());
        takeover = new TakeoverRequest(log.store());
    }

    /** Returns the annotation of the previous writer's last cut. */
    String continueAfter(ArchiveHeader claim) throws InterruptedException {
        runSteps(
                () -> markerId = proof.adoptTarget(),
                () -> handledTakeoverVersion = takeover.readVersion(),
                () -> previousAnnotation = proof.readAnnotation());
        runSteps(() -> nextSlot = log.replaceUnusedNonce(claim, previousAnnotation));
        return previousAnnotation;
    }

    /**
     * Returns once the object is stored, and no earlier cut can be proven if it has one. Only then may that be reported.
     *
     * @param annotation is kept for the next writer if the object has a cut
     * @throws IllegalStateException if the archive has another writer, or other files
     */
    void appendObject(ArchiveHeader header, List<LogSection> sections, String annotation) throws InterruptedException {
        boolean hasCut = header.latestCut().sequence() == header.sequence();
        runSteps(
                () -> takeoverVersion = takeover.readVersion(),
                () -> nextToken = hasCut ? proof.readToken(markerId, nextSlot) : header.writerId());
        if (!takeoverVersion.equals(handledTakeoverVersion)) {
            handledTakeoverVersion = takeoverVersion;
            waitForTakeover(header.sequence());
        }
        runSteps(() -> requireAppend(header.withWriterId(nextToken), sections));
        Step advanceWatermark = () -> watermark = watermark.writeSuccessor(log.store(), header, sections);
        if (hasCut) {
            nextSlot = 1 - nextSlot;
            runSteps(
                    () -> proof.replaceNonce(nextSlot, header.sequence(), annotation),
                    this::requireAdoptedFiles,
                    advanceWatermark);
        } else {
            runSteps(advanceWatermark);
        }
    }

    private void waitForTakeover(long sequence) throws InterruptedException {
        progressListener.accept("pausing: another command is about to take the archive over");
        long endNanos = MonotonicClock.nanoTime() + TAKEOVER_TIMEOUT.toNanos();
        try {
            while (log.findHeader(sequence) == null && MonotonicClock.nanoTime() < endNanos) {
                Thread.sleep(TAKEOVER_POLL_INTERVAL);
            }
        } catch (IOException failure) {
            failureHandler.waitAfterFailure(failure);
        }
    }

    private void requireAppend(ArchiveHeader header, List<LogSection> sections) throws IOException {
        if (!log.tryAppend(header, sections)) {
            throw new IllegalStateException(
                    switch (log.readHeader(header.sequence()).body()) {
                        case ArchiveHeader.Fence _ -> "a restore has fenced the archive " + log;
                        case ArchiveHeader.End _ -> "`velocity backup unfollow` has ended the archive " + log;
                        case ArchiveHeader.Entries _ ->
                            "another `velocity backup --follow` has taken over the archive " + log;
                    });
        }
    }

    /** If the location now leads to a copy, the original still proves a cut that this one would outdate. */
    private void requireAdoptedFiles() throws IOException {
        if (!markerId.equals(proof.findMarkerId())) {
            throw new IllegalStateException("the archive %s has been deleted, or replaced by a copy".formatted(log));
        }
    }

    /** Runs {@code steps} concurrently, because each request can take 200 ms, and repeats them until all have succeeded. */
    private void runSteps(Step... steps) throws InterruptedException {
        while (true) {
            try {
                ParallelTasks.runForEach(List.of(steps), steps.length, Step::runStep);
                return;
            } catch (IOException failure) {
                failureHandler.waitAfterFailure(failure);
            }
        }
    }
}
