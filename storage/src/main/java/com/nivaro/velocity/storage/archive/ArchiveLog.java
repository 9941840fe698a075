package com.nivaro.velocity.storage.archive;

import static com.nivaro.velocity.storage.archive.LogListing.formatName;

import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.backup.ObjectStore;
import com.nivaro.velocity.storage.backup.ParallelTasks;
import com.nivaro.velocity.storage.file.ChunkFile;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The numbered objects under {@code log/}. Each is created by a conditional write of the next number, so the log has one
 * order. A writer's first object, its claim, takes the number that the previous writer needs next, and so stops it. Claims
 * are never deleted, so that holds however long the previous writer is paused.
 */
public record ArchiveLog(ObjectStore store) {
    private static final int MAX_CHUNK_BYTES = 256 << 20;
    private static final int DELETION_THREAD_COUNT = 4;

    /** A search by time reads this many headers at once, because a bucket's latency dominates it. */
    private static final int SEARCH_PROBE_COUNT = 32;

    private static final SecureRandom RANDOM = new SecureRandom();

    /**
     * The content of a claim, which has no sections.
     *
     * @param hasNewArchiveId whether the claim separates this copy from its original
     */
    public record Claim(ArchiveHeader.CutReference latestCut, ArchiveHeader.Body body, boolean hasNewArchiveId) {
        public Claim(ArchiveHeader.CutReference latestCut, ArchiveHeader.Body body) {
            this(latestCut, body, false);
        }

        /** {@code newest} is null in an empty log. */
        public ArchiveHeader createHeader(@Nullable ArchiveHeader newest) {
            long sequence = newest == null ? 1 : newest.sequence() + 1;
            long archiveId =
                    newest == null || hasNewArchiveId ? RANDOM.nextLong(1, Long.MAX_VALUE) : newest.archiveId();
            return new ArchiveHeader(sequence, sequence, RANDOM.nextLong(), archiveId, latestCut, body);
        }
    }

    /** Decides whether and how a writer follows the newest object. */
    public interface ClaimRule {
        /** {@code newest} is null in an empty log. Returns null if that object already is the claim. */
        @Nullable
        Claim createClaim(@Nullable ArchiveHeader newest) throws IOException;
    }

    /** A whole object. */
    public record Content(ArchiveHeader header, List<LogSection> sections) {}

    /** Returns the size of each object by its sequence number. */
    public NavigableMap<Long, Long> listObjects() throws IOException {
        return listObjects(1, LogListing.END_SEQUENCE);
    }

    /** Like {@link #listObjects()}, from {@code firstSequence} to before {@code endSequence}. */
    public NavigableMap<Long, Long> listObjects(long firstSequence, long endSequence) throws IOException {
        return new LogListing(store).listRange(firstSequence, Math.min(endSequence, LogListing.END_SEQUENCE));
    }

    /** Extrapolates the size of the objects from {@code firstSequence} through {@code lastSequence} from one request. */
    public long estimateBytes(long firstSequence, long lastSequence) throws IOException {
        return (long) (new LogListing(store)
                        .listPage(firstSequence, LogListing.PAGE_OBJECT_COUNT).values().stream()
                                .mapToLong(Long::longValue)
                                .average()
                                .orElse(0)
                * (lastSequence + 1 - firstSequence));
    }

    /** Throws if the target is an archive, whose follower alone adds and deletes its backups. */
    public void requireEmpty() throws IOException {
        if (hasObjectAfter(0)) {
            throw new IOException(this + " is an archive, which only `velocity backup --follow` writes and prunes");
        }
    }

    public boolean hasObjectAfter(long sequence) throws IOException {
        return !new LogListing(store).listPage(sequence + 1, 1).isEmpty();
    }

    /** If the log ends with damaged objects, the result is {@linkplain ArchiveHeader#skipDamagedObjects their substitute}. */
    public @Nullable ArchiveHeader findNewest() throws IOException {
        return readNewest(findLastSequence());
    }

    /** Returns the newest cut at or before {@code timeMillis}, which may have been pruned, or {@code CutReference.NONE}. It skips damaged headers. */
    public ArchiveHeader.CutReference findCutUntil(long timeMillis) throws IOException {
        ArchiveHeader.CutReference found = ArchiveHeader.CutReference.NONE;
        for (long low = 1, high = findLastSequence(); low <= high; ) {
            long step = Math.ceilDiv(high + 1 - low, SEARCH_PROBE_COUNT);
            long lastProbe = high;
            List<Long> probes = LongStream.iterate(low, probe -> probe <= lastProbe, probe -> probe + step)
                    .boxed()
                    .toList();
            Map<Long, ArchiveHeader> headerByProbe = new ConcurrentHashMap<>();
            ParallelTasks.runForEach(probes, SEARCH_PROBE_COUNT, probe -> {
                ArchiveHeader header = findIntactHeaderFrom(probe);
                if (header != null && findLatestCutMillis(header) <= timeMillis) {
                    headerByProbe.put(probe, header);
                }
            });
            for (long probe : probes) {
                ArchiveHeader header = headerByProbe.get(probe);
                if (header == null) {
                    high = probe - 1;
                    break;
                }
                found = header.latestCut();
                low = header.sequence() + 1;
            }
        }
        return found;
    }

    /** Returns null if the object is absent. */
    public @Nullable ArchiveHeader findHeader(long sequence) throws IOException {
        try {
            return readHeader(sequence);
        } catch (DamagedStoreException damage) {
            if (damage.getCause() instanceof NoSuchFileException) {
                return null;
            }
            throw damage;
        }
    }

    /** Like {@link TargetProof#isCopy}, but a valid token outweighs a record of the adoption that may be damaged. */
    public boolean isCopy() throws IOException {
        if (!new TargetProof(store).isCopy()) {
            return false;
        }
        ArchiveHeader newest = findNewest();
        return newest == null || findProofSlot(newest) == TargetProof.NO_SLOT;
    }

    /** Replaces a nonce that does not prove the latest cut of {@code claim}, and so may prove the one before. Returns its slot. */
    public int replaceUnusedNonce(ArchiveHeader claim, String annotation) throws IOException {
        int slot = findProofSlot(claim) == 0 ? 1 : 0;
        new TargetProof(store).replaceNonce(slot, claim.sequence(), annotation);
        return slot;
    }

    public ArchiveHeader readHeader(long sequence) throws IOException {
        return readChunks(sequence, true).header;
    }

    public Content readContent(long sequence) throws IOException {
        return readChunks(sequence, false);
    }

    /** Returns false if another writer has that number. A call that has thrown may be repeated. */
    public boolean tryAppend(ArchiveHeader header, List<LogSection> sections) throws IOException {
        var content = new ByteArrayOutputStream(sections.stream()
                        .mapToInt(section -> section.entries().length + 40)
                        .sum()
                + 4096);
        // Each section is encoded only when it is written, which spares a copy of the whole object.
        ChunkFile.writeChunks(
                content,
                () -> IntStream.range(-1, sections.size())
                        .mapToObj(index -> index < 0
                                ? header.encode()
                                : sections.get(index).encode())
                        .iterator());
        return store.tryCreateObject(formatName(header.sequence()), content.toByteArray())
                || readHeader(header.sequence()).writerId() == header.writerId();
    }

    /** Appends the claim of {@code rule}, after which no earlier writer can append. Returns its header. */
    public ArchiveHeader claimLog(ClaimRule rule) throws IOException {
        return claimLog(findNewest(), rule);
    }

    /** Like {@link #claimLog(ClaimRule)}, for a caller that has {@code seen} from {@link #findNewest}. */
    public ArchiveHeader claimLog(@Nullable ArchiveHeader seen, ClaimRule rule) throws IOException {
        ArchiveHeader newest = seen;
        while (true) {
            // The rule is asked first, so that a writer which it refuses does not delay the follower.
            if (newest != null && newest.body() instanceof ArchiveHeader.Entries && rule.createClaim(newest) != null) {
                new TakeoverRequest(store).sendRequest();
                newest = findNewestSince(newest);
            }
            if (newest != null && findProofSlot(newest) == TargetProof.NO_SLOT) {
                newest = newest.toUnproven();
            }
            Claim claim = rule.createClaim(newest);
            if (claim == null) {
                return Objects.requireNonNull(newest);
            }
            ArchiveHeader header = claim.createHeader(newest);
            // A later object shows that this process was paused for so long that the number had been used and pruned.
            if (tryAppend(header, List.of()) && !hasObjectAfter(header.sequence())) {
                return header;
            }
            newest = readNewest(new LogListing(store).findLastSequence(header.sequence()));
        }
    }

    /** Deletes the objects from {@code firstSequence} to before {@code endSequence}, except claims, and damaged objects that may be claims. */
    public void deleteObjects(long firstSequence, long endSequence) throws IOException {
        NavigableSet<Long> sequences = listObjects(firstSequence, endSequence).navigableKeySet();
        List<Long> deleted = new ArrayList<>();
        for (Long last = sequences.lower(endSequence); last != null; ) {
            ArchiveHeader header = findIntactHeader(last);
            long claimSequence = header == null ? last : header.claimSequence();
            for (Long sequence = last;
                    sequence != null && sequence > claimSequence;
                    sequence = sequences.lower(sequence)) {
                deleted.add(sequence);
            }
            last = sequences.lower(claimSequence);
        }
        ParallelTasks.runForEach(
                deleted.reversed(), DELETION_THREAD_COUNT, sequence -> store.deleteObject(formatName(sequence)));
    }

    @Override
    public String toString() {
        return store.formatLocation("");
    }

    public String formatLocation(long sequence) {
        return store.formatLocation(formatName(sequence));
    }

    /** Returns the slot of the nonce that proves the latest cut of {@code newest}, or {@link TargetProof#NO_SLOT}. */
    private int findProofSlot(ArchiveHeader newest) throws IOException {
        long cutSequence = newest.latestCut().sequence();
        ArchiveHeader cut = cutSequence == newest.sequence() ? newest : findIntactHeader(cutSequence);
        return cut == null ? TargetProof.NO_SLOT : new TargetProof(store).findSlot(cut.writerId());
    }

    /** Release 0.4.0 dated a cut by disputed cluster time, which can be hours back. The follower's own clock then shows that. */
    private long findLatestCutMillis(ArchiveHeader header) throws IOException {
        ArchiveHeader.CutReference latest = header.latestCut();
        ArchiveHeader cutHeader = latest.sequence() == header.sequence() ? header : findIntactHeader(latest.sequence());
        return cutHeader != null && cutHeader.body() instanceof ArchiveHeader.Entries entries && entries.cut() != null
                ? ArchiveCut.selectLaterTime(latest.timeMillis(), entries.cut().commandTimeMillis())
                : latest.timeMillis();
    }

    private long findLastSequence() throws IOException {
        return new LogListing(store).findLastSequence(new TargetProof(store).readSequenceHint());
    }

    private @Nullable ArchiveHeader findNewestSince(ArchiveHeader seen) throws IOException {
        long lastSequence = new LogListing(store).findLastSequence(seen.sequence());
        return lastSequence == seen.sequence() ? seen : readNewest(lastSequence);
    }

    /** Reads whole objects, because a cut needs the sections too. It skips no object of an unknown format. */
    private @Nullable ArchiveHeader readNewest(long lastSequence) throws IOException {
        for (long sequence = lastSequence; sequence > 0; sequence--) {
            try {
                ArchiveHeader header = readContent(sequence).header;
                return sequence == lastSequence ? header : header.skipDamagedObjects(lastSequence);
            } catch (DamagedStoreException damage) {
                if (sequence == 1 || damage.getCause() instanceof MalformedDataException) {
                    throw damage;
                }
            }
            // The log can have grown, and been pruned, since it was listed.
            long currentSequence =
                    sequence == lastSequence ? new LogListing(store).findLastSequence(sequence) : lastSequence;
            if (currentSequence != lastSequence) {
                return readNewest(currentSequence);
            }
        }
        return null;
    }

    private @Nullable ArchiveHeader findIntactHeader(long sequence) throws IOException {
        try {
            return readHeader(sequence);
        } catch (DamagedStoreException _) {
            return null;
        }
    }

    private @Nullable ArchiveHeader findIntactHeaderFrom(long firstSequence) throws IOException {
        for (Long sequence = firstSequence; sequence != null; ) {
            ArchiveHeader header = findIntactHeader(sequence);
            if (header != null) {
                return header;
            }
            sequence = new LogListing(store).listPage(sequence + 1, 1).higherKey(sequence);
        }
        return null;
    }

    private Content readChunks(long sequence, boolean isHeaderOnly) throws IOException {
        String location = formatLocation(sequence);
        List<byte[]> chunks = new ArrayList<>();
        try (InputStream input = new BufferedInputStream(store.openObject(formatName(sequence)))) {
            ChunkFile.readChunksWhile(input, MAX_CHUNK_BYTES, location, chunk -> chunks.add(chunk) && !isHeaderOnly);
            ArchiveHeader header = ArchiveHeader.decode(chunks.isEmpty() ? new byte[0] : chunks.removeFirst());
            if (header.sequence() != sequence || header.claimSequence() > sequence) {
                throw new DamagedStoreException(
                        "%s is unusable: it has sequence=%s".formatted(location, header.sequence()));
            }
            return new Content(header, chunks.stream().map(LogSection::decode).toList());
        } catch (NoSuchFileException cause) {
            throw new DamagedStoreException(location + " is missing", cause);
        } catch (MalformedDataException cause) {
            throw new DamagedStoreException("%s is unusable: %s".formatted(location, cause.getMessage()), cause);
        }
    }
}
