package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.file.PrivateFiles;
import com.nivaro.velocity.storage.history.HistoryResources;
import com.nivaro.velocity.storage.history.HistoryState;
import com.nivaro.velocity.storage.history.HistoryStore;
import com.nivaro.velocity.storage.history.segment.InlineGroups;
import com.nivaro.velocity.storage.history.segment.SegmentAppender;
import com.nivaro.velocity.storage.history.segment.SegmentState;
import com.nivaro.velocity.storage.history.segment.TailStart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Appends a sender's records to a {@link CatchUpBase} in a directory of its own, so the replica's store is unchanged. It
 * commits its progress there, from which a later attempt continues with any sender. Confined to one thread.
 */
final class RecordReceiver {
    /** Each step writes one run of the index, and holds its entries in memory. */
    private static final int STEP_RECORD_COUNT = 2_000_000;

    private final Path directory;
    private final StoreContext context;
    private final TransferStream stream;
    private final Pacer pacer;
    private CatchUpBase base;
    private TailStart nextStart;
    private boolean allowsResumption = true;
    private @Nullable RecordMessage message;
    private @Nullable IOException streamFailure;

    RecordReceiver(Path directory, CatchUpBase base, StoreContext context, TransferStream stream, Pacer pacer) {
        this.directory = directory;
        this.base = base;
        this.context = context;
        this.stream = stream;
        this.pacer = pacer;
        nextStart = base.start();
    }

    /**
     * Moves the base, without its spilled deltas, to this receiver's directory. It links the files that it need not append to,
     * and copies the others.
     */
    void adoptBase() throws IOException {
        SegmentState segments = base.history().segments().dropOutbox();
        if (base.directory().equals(directory)) {
            commitProgress(base.history().withSegments(segments), base.newest());
            return;
        }
        deleteDirectory(directory, context);
        PrivateFiles.createDirectory(directory);
        // The replica's store may append to a linked segment again, after the length that this one reads. A longer file
        // may have the rest of a reused one, which sealing would keep on disk.
        Set<String> exactNames = new HashSet<>();
        for (Map.Entry<String, Long> file : segments.listFiles().entrySet()) {
            if (Files.size(base.directory().resolve(file.getKey())) == file.getValue()) {
                exactNames.add(file.getKey());
            }
        }
        HistoryState history = base.history().withSegments(segments.sealFiles(exactNames));
        Set<String> immutableNames = history.listImmutableFiles();
        for (Map.Entry<String, Long> file : new TreeMap<>(history.listFiles()).entrySet()) {
            Path source = base.directory().resolve(file.getKey());
            Path target = directory.resolve(file.getKey());
            if (immutableNames.contains(file.getKey())) {
                Files.createLink(target, source);
            } else {
                new TransferFile(file.getKey(), file.getValue()).copyContent(source, target, pacer);
            }
        }
        commitProgress(history, base.newest());
    }

    /**
     * Appends the records of the sender's {@code checkpoint}, and keeps those that have arrived if the stream fails.
     *
     * @param retentionMillisByStream limits the time that one segment spans
     */
    void receiveRecords(StoredCheckpoint checkpoint, List<Long> retentionMillisByStream) throws IOException {
        List<RecordExpiry.Stream> streams = retentionMillisByStream.stream()
                .map(retentionMillis -> new RecordExpiry.Stream(retentionMillis, Long.MIN_VALUE))
                .toList();
        // These resources have no budget for filters, which no lookup would use.
        try (var resources = new HistoryResources(context.options().history(), pacer, pacer, context.random());
                var history = new HistoryStore(directory, base.history(), resources)) {
            history.setLogIndex(checkpoint.point().index());
            for (receiveMessage(); message != null; ) {
                var expiry = new RecordExpiry(message.logTime(), Long.MIN_VALUE, Long.MIN_VALUE, streams);
                history.appendRecords(
                        appender -> appendStep(appender, checkpoint),
                        expiry,
                        state -> commitProgress(state, checkpoint));
            }
        }
        if (streamFailure != null) {
            throw streamFailure;
        }
    }

    /** Moves the files to {@code incoming}, and puts them in the sender's manifest there. */
    void completeCheckpoint(Path incoming, int partition) throws IOException {
        Manifest sent = Manifest.readFrom(incoming, partition);
        HistoryState history = base.history();
        Files.delete(directory.resolve(CatchUpBase.FILE_NAME));
        Directories.syncPath(directory);
        for (String name : new TreeSet<>(history.listFiles().keySet())) {
            Files.move(directory.resolve(name), incoming.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        }
        SegmentState segments = history.segments().withEndOffsets(sent.history().segments());
        sent.withHistory(history.withSegments(segments))
                .withPurge(sent.purge().mergeBase(base.purgedOffset()))
                .writeTo(incoming, pacer);
        deleteDirectory(directory, context);
    }

    /** The progress goes first and durably, so that no crash leaves it with only some of its files. */
    static void deleteDirectory(Path directory, StoreContext context) throws IOException {
        if (Files.exists(directory)) {
            Files.deleteIfExists(directory.resolve(CatchUpBase.FILE_NAME));
            Directories.syncPath(directory);
            context.fileDeleter().discardPath(directory);
        }
    }

    private void appendStep(SegmentAppender appender, StoredCheckpoint checkpoint) throws IOException {
        RecordMessage first = Objects.requireNonNull(message);
        int recordCount = 0;
        while (message != null
                && message.series().equals(first.series())
                && message.logTime() == first.logTime()
                && recordCount < STEP_RECORD_COUNT) {
            recordCount += InlineGroups.appendRecords(message.records(), appender);
            allowsResumption = message.allowsResumption();
            receiveMessage();
        }
        if (allowsResumption) {
            nextStart =
                    nextStart.advanceSeries(first.series(), checkpoint.point().index());
        }
    }

    private void receiveMessage() {
        try {
            message = RecordMessage.receiveMessage(stream);
        } catch (IOException failure) {
            message = null;
            streamFailure = failure;
        }
    }

    private void commitProgress(HistoryState history, StoredCheckpoint newest) throws IOException {
        base = new CatchUpBase(
                directory,
                history,
                newest,
                nextStart.withEvents(history.segments()),
                base.hasOwnRecords(),
                base.purgedOffset());
        if (allowsResumption) {
            base.writeProgress(pacer);
        }
    }
}
