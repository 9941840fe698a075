package com.nivaro.velocity.storage.history.index;

/**
 * Finds the first page of a history file whose next fingerprint is at least a given one. Interpolation finds it in a few
 * reads unless a hot key fills many pages, so every third step bisects.
 */
final class HistorySearch {
    private final long fingerprint;
    private long lowIndex;
    private long highIndex;
    private long lowFingerprint;
    private long highFingerprint;
    private int stepCount;

    HistorySearch(Slice slice, long fingerprint) {
        this.fingerprint = fingerprint;
        highIndex = slice.historyPageCount() - 1L;
        lowFingerprint = slice.startFingerprint();
        highFingerprint = slice.endFingerprint();
    }

    /** Returns the page to read next. */
    long getPageIndex() {
        double fraction = stepCount % 3 == 2
                ? 0.5
                : (double) (fingerprint - lowFingerprint) / (highFingerprint - lowFingerprint + 1);
        return Math.clamp(lowIndex + (long) (fraction * (highIndex - lowIndex + 1)), lowIndex, highIndex);
    }

    /** Takes the page at {@link #getPageIndex}, and returns whether the search ends with it. */
    boolean acceptPage(EntryPage page) {
        long pageIndex = getPageIndex();
        if (page.nextFingerprint < fingerprint && pageIndex < highIndex) {
            lowIndex = pageIndex + 1;
            lowFingerprint = page.nextFingerprint;
        } else if (page.firstFingerprint >= fingerprint && pageIndex > lowIndex) {
            highIndex = pageIndex - 1;
            highFingerprint = page.firstFingerprint;
        } else {
            return true;
        }
        stepCount++;
        return false;
    }
}
