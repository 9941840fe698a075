package com.nivaro.velocity.storage.archive;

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
import java.util.Locale;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The numbered objects under {@code log/}. Each is created by a conditional write of the next number, so the log has one
 * order. A writer's first object, its claim, takes the number that the previous writer needs next, and so stops it. Claims
 * are never deleted, so that holds however long the previous writer is paused.
 */
public record ArchiveLog(ObjectStore store) {
    private static final String DIRECTORY = "log";
    private static final Pattern OBJECT_NAME = Pattern.compile("[0-9]{16}");
    private static final int MAX_CHUNK_BYTES = 256 << 20;
    private static final int DELETION_THREAD_COUNT = 4;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** The content of a claim, which has no sections. */
    public record Claim(ArchiveHeader.CutReference latestCut, ArchiveHeader.Body body) {}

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
        NavigableMap<Long, Long> sizeBySequence = new TreeMap<>();
        try {
            store.listObjects(DIRECTORY).forEach((name, size) -> {
                if (OBJECT_NAME.matcher(name).matches()) {
                    sizeBySequence.put(Long.parseLong(name), size);
                }
            });
        } catch (NoSuchFileException _) {
            // The target is a directory that does not exist yet.
        }
        return sizeBySequence;
    }

    /** Throws if the target is an archive, whose follower alone adds and deletes its backups. */
    public void requireEmpty() throws IOException {
        if (!listObjects().isEmpty()) {
            throw new IOException(this + " is an archive, which only `velocity backup --follow` writes and prunes");
        }
    }

    public @Nullable ArchiveHeader findNewest() throws IOException {
        NavigableMap<Long, Long> objects = listObjects();
        return objects.isEmpty() ? null : readHeader(objects.lastKey());
    }

    /** Returns the newest cut at or before {@code timeMillis}, which may have been pruned, or {@code CutReference.NONE}. */
    public ArchiveHeader.CutReference findCutUntil(long timeMillis) throws IOException {
        List<Long> sequences = List.copyOf(listObjects().keySet());
        ArchiveHeader.CutReference found = ArchiveHeader.CutReference.NONE;
        for (int low = 0, high = sequences.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            ArchiveHeader.CutReference cut = readHeader(sequences.get(middle)).latestCut();
            if (cut.timeMillis() <= timeMillis) {
                found = cut;
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return found;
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
        List<byte[]> chunks = new ArrayList<>(List.of(header.encode()));
        sections.forEach(section -> chunks.add(section.encode()));
        ChunkFile.writeChunks(content, chunks);
        return store.tryCreateObject(formatName(header.sequence()), content.toByteArray())
                || readHeader(header.sequence()).writerId() == header.writerId();
    }

    /** Appends the claim of {@code rule}, after which no earlier writer can append. Returns its header. */
    public ArchiveHeader claimLog(ClaimRule rule) throws IOException {
        ArchiveHeader newest = findNewest();
        while (true) {
            Claim claim = rule.createClaim(newest);
            if (claim == null && newest != null) {
                return newest;
            }
            long sequence = newest == null ? 1 : newest.sequence() + 1;
            long archiveId = newest == null ? RANDOM.nextLong(1, Long.MAX_VALUE) : newest.archiveId();
            var header = new ArchiveHeader(
                    sequence,
                    sequence,
                    RANDOM.nextLong(),
                    archiveId,
                    Objects.requireNonNull(claim).latestCut,
                    claim.body);
            if (!tryAppend(header, List.of())) {
                newest = readHeader(sequence);
            } else if (listObjects().lastKey() == sequence) {
                return header;
            } else {
                // This process was paused for so long that the number had been used and pruned.
                newest = findNewest();
            }
        }
    }

    /** Deletes the objects from {@code firstSequence} to before {@code endSequence}, except claims. */
    public void deleteObjects(long firstSequence, long endSequence) throws IOException {
        NavigableSet<Long> sequences = listObjects()
                .navigableKeySet()
                .subSet(firstSequence, true, Math.max(firstSequence, endSequence), false);
        List<Long> deleted = new ArrayList<>();
        for (Long last = sequences.lower(endSequence); last != null; ) {
            long claimSequence = readHeader(last).claimSequence();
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

    private static String formatName(long sequence) {
        return String.format(Locale.ROOT, "%s/%016d", DIRECTORY, sequence);
    }

    private Content readChunks(long sequence, boolean isHeaderOnly) throws IOException {
        String location = formatLocation(sequence);
        List<byte[]> chunks = new ArrayList<>();
        try (InputStream input = new BufferedInputStream(store.openObject(formatName(sequence)))) {
            ChunkFile.readChunksWhile(input, MAX_CHUNK_BYTES, location, chunk -> chunks.add(chunk) && !isHeaderOnly);
            ArchiveHeader header = ArchiveHeader.decode(chunks.isEmpty() ? new byte[0] : chunks.removeFirst());
            if (header.sequence() != sequence || header.claimSequence() > sequence) {
                throw new MalformedDataException("it has sequence=" + header.sequence());
            }
            return new Content(header, chunks.stream().map(LogSection::decode).toList());
        } catch (NoSuchFileException cause) {
            throw new DamagedStoreException(location + " is missing", cause);
        } catch (MalformedDataException cause) {
            throw new DamagedStoreException("%s is unusable: %s".formatted(location, cause.getMessage()), cause);
        }
    }
}
