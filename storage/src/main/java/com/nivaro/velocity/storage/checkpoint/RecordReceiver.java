package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.file.PrivateFiles;
import com.nivaro.velocity.storage.history.HistoryResources;
import com.nivaro.velocity.storage.history.HistoryState;
import com.nivaro.velocity.storage.history.HistoryStore;
import com.nivaro.velocity.storage.history.segment.Extent;
import com.nivaro.velocity.storage.history.segment.InlineGroups;
import com.nivaro.velocity.storage.history.segment.SegmentAppender;
import com.nivaro.velocity.storage.history.segment.SegmentRange;
import com.nivaro.velocity.storage.history.segment.SegmentSeries;
import com.nivaro.velocity.storage.history.segment.SegmentState;
import com.nivaro.velocity.storage.history.segment.SegmentTail;
import com.nivaro.velocity.storage.history.segment.TailStart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Appends a sender's records to a {@link CatchUpBase} in a directory of its own, so the replica's store is unchanged. It
 * reads each extent back, and compares it with the sender's checksum. It then commits its progress there, from which a later attempt
 * continues with any sender. Confined to one thread.
 */
final class RecordReceiver {
    /** Each step writes one run of the index, and holds its entries in memory. */
    private static final int STEP_RECORD_COUNT = 2_000_000;

    private final Path directory;
    private final StoreContext context;
    private final TransferStream stream;
    private final Pacer pacer;
    private CatchUpBase base;
    private boolean hasExtentEnded;

    RecordReceiver(Path directory, CatchUpBase base, StoreContext context, TransferStream stream, Pacer pacer) {
        this.directory = directory;
        this.base = base;
        this.context = context;
        this.stream = stream;
        this.pacer = pacer;
    }

    /**
     * Moves the base, without its spilled deltas, to this receiver's directory. It links the files that it need not append to,
     * and copies the others.
     *
     * @param sent the sender's segments. If those are incomplete, a compaction can have moved outdated key state into their tail.
     */
    void adoptBase(SegmentState sent) throws IOException {
        SegmentState segments = base.history().segments().dropOutbox().limitCompleteness(sent);
        if (base.directory().equals(directory)) {
            commitProgress(base.history().withSegments(segments), base.newest(), base.start(), base.purgedOffset());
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
        commitProgress(history, base.newest(), base.start(), base.purgedOffset());
    }

    /**
     * Appends the records of {@code tail}, and keeps the extents that have arrived if the stream fails.
     *
     * @param retentionMillisByStream limits the time that one segment spans
     * @throws DamagedStoreException if the stored records are not those that were put. Either end can be the cause.
     */
    void receiveRecords(TailOffer offer, SegmentTail tail, List<Long> retentionMillisByStream) throws IOException {
        List<RecordExpiry.Stream> streams = retentionMillisByStream.stream()
                .map(retentionMillis -> new RecordExpiry.Stream(retentionMillis, Long.MIN_VALUE))
                .toList();
        // These resources have no budget for filters, which no lookup would use.
        try (var resources = new HistoryResources(context.options().history(), pacer, pacer, context.random());
                var history = new HistoryStore(directory, base.history(), resources)) {
            for (Map.Entry<SegmentSeries, List<SegmentRange>> entry :
                    tail.rangesBySeries().entrySet()) {
                receiveSeries(entry.getKey(), entry.getValue(), offer, streams, history);
            }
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

    /**
     * Progress is committed only where the series has the newest version of each key. A reclaimed key state moves to a later extent,
     * so for other records than events that is only at the end.
     */
    private void receiveSeries(
            SegmentSeries series,
            List<SegmentRange> ranges,
            TailOffer offer,
            List<RecordExpiry.Stream> streams,
            HistoryStore history)
            throws IOException {
        var filter = new RepeatedEventFilter(
                series.hasEvents() ? base.history().segments().endOffsets().getOrDefault(series.streamId(), 0L) : 0);
        long purgedOffset = Math.min(base.purgedOffset(), offer.purgedOffset());
        for (int index = 0; index < ranges.size(); index++) {
            Extent extent = ranges.get(index).extent();
            receiveExtent(ranges.get(index), filter, streams, history);
            boolean isLast = index == ranges.size() - 1;
            if (isLast || (series.hasEvents() && extent.endsAtCheckpoint())) {
                long position = isLast ? offer.checkpoint().point().index() : extent.lastLogIndex();
                commitProgress(
                        history.getState(),
                        offer.checkpoint(),
                        base.start().advanceSeries(series, position),
                        purgedOffset);
            }
        }
    }

    private void receiveExtent(
            SegmentRange range, RepeatedEventFilter filter, List<RecordExpiry.Stream> streams, HistoryStore history)
            throws IOException {
        Extent extent = range.extent();
        var expiry = new RecordExpiry(range.segment().appendedTime(), Long.MIN_VALUE, Long.MIN_VALUE, streams);
        history.setLogIndex(extent.lastLogIndex());
        long checksum = 0;
        for (hasExtentEnded = false; !hasExtentEnded; ) {
            HistoryState previous = history.getState();
            history.appendRecords(appender -> appendStep(appender, extent, filter), expiry, _ -> {});
            checksum += history.verifyAppend(previous) + filter.takeSkippedChecksum();
        }
        if (checksum != extent.checksum()) {
            throw new DamagedStoreException(
                    "the stored copy of the sender's %s from page=%s has checksum=%s, but the records that were put have %s"
                            .formatted(
                                    range.segment().file().getName(), extent.firstPage(), checksum, extent.checksum()));
        }
    }

    private void appendStep(SegmentAppender appender, Extent extent, RepeatedEventFilter filter) throws IOException {
        for (int rowCount = 0; rowCount < STEP_RECORD_COUNT && !hasExtentEnded; ) {
            RecordMessage message = RecordMessage.receiveMessage(stream);
            if (message == null) {
                hasExtentEnded = true;
            } else {
                rowCount += InlineGroups.visitRecords(
                        message.records(),
                        (role, array, keyLength, valueLength) ->
                                filter.appendRecord(appender, role, array, keyLength, valueLength));
            }
        }
        if (!hasExtentEnded || !extent.endsAtCheckpoint()) {
            appender.markIncomplete();
        }
    }

    private void commitProgress(HistoryState history, StoredCheckpoint newest, TailStart start, long purgedOffset)
            throws IOException {
        base = new CatchUpBase(directory, history, newest, start, base.hasOwnRecords(), purgedOffset);
        base.writeProgress(pacer);
    }
}
