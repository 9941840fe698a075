package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the manifest stores about an index. Immutable. */
public final class IndexState {
    private static final int FORMAT_VERSION = 1;

    private final Fingerprinter fingerprinter;
    private final List<Run> runs;

    private IndexState(Fingerprinter fingerprinter, List<Run> runs) {
        this.fingerprinter = fingerprinter;
        this.runs = List.copyOf(runs);
        requireConsistentRuns();
    }

    public static IndexState createEmpty(Fingerprinter fingerprinter) {
        return new IndexState(fingerprinter, List.of());
    }

    /** Throws {@link MalformedDataException} if the bytes are no valid state. */
    public static IndexState read(ByteReader reader) {
        int version = reader.readVarInt();
        if (version != FORMAT_VERSION) {
            throw new MalformedDataException(
                    "the index has format version %s, expected %s".formatted(version, FORMAT_VERSION));
        }
        return new IndexState(Fingerprinter.read(reader), reader.readList(Run::read));
    }

    public void write(ByteWriter writer) {
        writer.writeVarLong(FORMAT_VERSION);
        fingerprinter.write(writer);
        writer.writeList(runs, Run::write);
    }

    public Fingerprinter fingerprinter() {
        return fingerprinter;
    }

    /** Returns the committed length of each file by its name. A file never changes, and no name is used twice. */
    public Map<String, Long> listFiles() {
        Map<String, Long> lengths = new TreeMap<>();
        streamSlices()
                .flatMap(slice -> slice.listFiles(Path.of("")).stream())
                .forEach(file -> lengths.put(file.path().toString(), file.getByteCount()));
        return lengths;
    }

    /** Returns the number of entries in the files. An incomplete merge holds some of them twice. */
    public long countEntries() {
        return streamSlices()
                .mapToLong(slice -> slice.fingerprintCount() + slice.historyEntryCount())
                .sum();
    }

    public int countRuns() {
        return runs.size();
    }

    /**
     * Returns the state without the runs whose segments are all deleted.
     *
     * @param isDeleted whether the deletion of a block address's segment is committed
     */
    public IndexState dropDeadRuns(LongPredicate isDeleted) {
        return withRuns(
                runs.stream().filter(run -> run.countLiveEntries(isDeleted) > 0).toList());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof IndexState that && fingerprinter.equals(that.fingerprinter) && runs.equals(that.runs);
    }

    @Override
    public int hashCode() {
        return runs.hashCode();
    }

    @Override
    public String toString() {
        return "IndexState" + runs;
    }

    /** Oldest first. */
    List<Run> runs() {
        return runs;
    }

    Stream<Slice> streamSlices() {
        return runs.stream().flatMap(run -> run.slices().stream());
    }

    IndexState withRuns(List<Run> newRuns) {
        return new IndexState(fingerprinter, newRuns);
    }

    private void requireConsistentRuns() {
        Set<Long> ids = new HashSet<>();
        long mergeBound = Fingerprinter.END;
        boolean needsInput = false;
        for (Run run : runs) {
            boolean isValid = run.isMergeInput()
                    ? run.startFingerprint() == mergeBound
                            && mergeBound < Fingerprinter.END
                            && run.endFingerprint() == Fingerprinter.END
                    : !needsInput && run.endFingerprint() > 0 && run.endFingerprint() <= Fingerprinter.END;
            if (!isValid || !ids.add(run.id())) {
                throw new MalformedDataException("run id=%s is repeated, or has the invalid range %s to %s"
                        .formatted(run.id(), run.startFingerprint(), run.endFingerprint()));
            }
            mergeBound = run.isMergeInput() ? mergeBound : run.endFingerprint();
            needsInput = run.isMergeOutput();
        }
        if (needsInput
                || streamSlices().map(Slice::salt).distinct().count()
                        != streamSlices().count()) {
            throw new MalformedDataException("the index has a merge without inputs, or lists a file twice");
        }
    }
}
