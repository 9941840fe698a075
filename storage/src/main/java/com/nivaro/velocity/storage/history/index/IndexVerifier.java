package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Predicate;

/** Reads every page of an index, and checks that the entries agree with the state. */
final class IndexVerifier {
    private IndexVerifier() {}

    static void verifyFiles(Path directory, IndexState state, Predicate<String> isSelected, Pacer pacer)
            throws IOException {
        for (Run run : state.runs()) {
            for (Slice slice : run.slices()) {
                if (isSelected.test(Slice.getMainFileName(slice.salt()))) {
                    long filterPageCount = slice.filterShape().countPages();
                    verifyFile(slice.getMainFile(directory), filterPageCount, run, slice.fingerprintCount(), pacer);
                }
                if (slice.historyPageCount() > 0 && isSelected.test(Slice.getHistoryFileName(slice.salt()))) {
                    verifyFile(slice.getHistoryFile(directory), 0, run, slice.historyEntryCount(), pacer);
                }
            }
        }
    }

    private static void verifyFile(PageFile file, long filterPageCount, Run run, long expectedCount, Pacer pacer)
            throws IOException {
        var entries = new EntryPage();
        long entryCount = 0;
        try (var input = new PageInput(file, pacer)) {
            for (long pageIndex = 0; pageIndex < file.pageCount(); pageIndex++) {
                byte[] page = input.readPage(pageIndex, Long.MAX_VALUE);
                if (pageIndex >= filterPageCount) {
                    entries.decodePage(page, run.addresses(), 0, Fingerprinter.END, file, pageIndex);
                    entryCount += entries.entryCount;
                }
            }
        }
        if (entryCount != expectedCount) {
            throw new DamagedStoreException(
                    "%s has %s entries, expected %s".formatted(file.path(), entryCount, expectedCount));
        }
    }
}
