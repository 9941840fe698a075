package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.storage.file.Pacer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads the main or the history entries of a run within a range of fingerprints, for a merge. Not thread-safe. */
final class EntryCursor implements Closeable {
    private final Path directory;
    private final Run run;
    private final boolean readsHistory;
    private final long startFingerprint;
    private final long endFingerprint;
    private final AddressTable.Translation translation;
    private final Pacer pacer;
    private final EntryPage page = new EntryPage();
    private int nextSliceIndex;
    private @Nullable PageInput input;
    private long nextPageIndex;
    private int entryIndex;

    EntryCursor(Path directory, Run run, boolean readsHistory, MergeStep step, LongPredicate isDeleted, Pacer pacer) {
        this.directory = directory;
        this.run = run;
        this.readsHistory = readsHistory;
        this.pacer = pacer;
        startFingerprint = step.getStartFingerprint();
        endFingerprint = step.endFingerprint();
        translation = run.addresses().createTranslation(step.output().addresses(), isDeleted);
        page.nextFingerprint = Fingerprinter.END;
    }

    /** Moves to the next entry and returns its fingerprint, or {@link Fingerprinter#END} after the last. */
    long readFingerprint() throws IOException {
        return ++entryIndex < page.entryCount ? page.fingerprints[entryIndex] : readNextPage();
    }

    /** Returns the entry's ordinal in the merge's output, which is negative if its segment is deleted. */
    long getOrdinal() {
        return page.ordinals[entryIndex];
    }

    @Override
    public void close() throws IOException {
        try (PageInput _ = input) {
            input = null;
        }
    }

    private long readNextPage() throws IOException {
        do {
            if (page.nextFingerprint >= endFingerprint && !tryOpenNextSlice()) {
                return Fingerprinter.END;
            }
            decodePage(nextPageIndex++, Long.MAX_VALUE);
        } while (page.entryCount == 0);
        entryIndex = 0;
        for (int i = 0; i < page.entryCount; i++) {
            page.ordinals[i] = translation.translateOrdinal(page.ordinals[i]);
        }
        return page.fingerprints[entryIndex];
    }

    private boolean tryOpenNextSlice() throws IOException {
        close();
        while (nextSliceIndex < run.slices().size()) {
            Slice slice = run.slices().get(nextSliceIndex++);
            PageFile file = readsHistory ? slice.getHistoryFile(directory) : slice.getMainFile(directory);
            long firstFingerprint = Math.max(startFingerprint, slice.startFingerprint());
            if (file.pageCount() > 0 && firstFingerprint < Math.min(endFingerprint, slice.endFingerprint())) {
                input = new PageInput(file, pacer);
                nextPageIndex =
                        readsHistory ? findHistoryPage(slice, firstFingerprint) : slice.findHomePage(firstFingerprint);
                return true;
            }
        }
        return false;
    }

    private long findHistoryPage(Slice slice, long fingerprint) throws IOException {
        var search = new HistorySearch(slice, fingerprint);
        do {
            decodePage(search.getPageIndex(), 0);
        } while (!search.acceptPage(page));
        return search.getPageIndex();
    }

    private void decodePage(long pageIndex, long readAheadEndIndex) throws IOException {
        PageInput source = Objects.requireNonNull(input);
        page.decodePage(
                source.readPage(pageIndex, readAheadEndIndex),
                run.addresses(),
                startFingerprint,
                endFingerprint,
                source.getFile(),
                pageIndex);
    }
}
