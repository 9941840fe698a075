package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides one memory budget among the filter planes of all indexes of a node, by the disk reads that each plane saves
 * per byte. The budget can be exceeded by the filters that are being resized or were written since the last call of
 * {@link #rebalance}. Thread-safe.
 */
public final class FilterCache {
    private static final Logger LOGGER = LoggerFactory.getLogger(FilterCache.class);
    /** Below this budget, the reads that a base run saves outweigh its merges ({@code journal/design/history-index.md}). */
    private static final int MIN_AMPLE_BITS_PER_KEY = 9;

    final ProbeShare probeShare = new ProbeShare();

    private final Object rebalanceLock = new Object();
    /** The number of planes that each published filter should have, or 0 until the next plan. */
    private final Map<SliceFilter, Integer> plannedCounts = new LinkedHashMap<>();

    private volatile long loadedBytes;
    private long budgetBytes;
    private boolean isPlanStale;
    /** The last planes of every filter that stay on disk whatever the budget, because few keys reach the filters. */
    private int omittedPlaneCount;
    /** The benefit of the best plane that the plan leaves out. */
    private double marginalBenefit;

    private record Plane(SliceFilter filter, int index, double benefit) {
        Plane(SliceFilter filter, int index) {
            this(filter, index, computeBenefit(filter.getSlice(), index));
        }
    }

    public FilterCache(long budgetBytes) {
        this.budgetBytes = requireBudget(budgetBytes);
    }

    public synchronized void setBudgetBytes(long byteCount) {
        isPlanStale |= byteCount != budgetBytes;
        budgetBytes = requireBudget(byteCount);
    }

    /** Returns the size of the planes in memory, as of the last change of the filters or {@link #rebalance}. Does not block. */
    public long getLoadedBytes() {
        return loadedBytes;
    }

    /**
     * Unloads the planes that exceed the budget, and loads the most useful missing planes of one file. A background
     * thread should call it about once a second, and again at once while it returns true. Damage is reported by {@link
     * RunIndex#getFilterFailure}; after another failure, the next call tries again.
     */
    public boolean rebalance(Pacer pacer) throws InterruptedIOException {
        try {
            return adjustPlanes(pacer);
        } finally {
            updateLoadedBytes();
        }
    }

    private boolean adjustPlanes(Pacer pacer) throws InterruptedIOException {
        synchronized (rebalanceLock) {
            Plane best = null;
            int bestPlannedCount = 0;
            for (Map.Entry<SliceFilter, Integer> entry : getPlan().entrySet()) {
                SliceFilter filter = entry.getKey();
                int loadedCount = filter.getLoaded().planeCount();
                if (loadedCount > entry.getValue()) {
                    tryLoadPlanes(filter, entry.getValue(), pacer);
                } else if (loadedCount < entry.getValue() && filter.getDamage() == null) {
                    var missing = new Plane(filter, loadedCount);
                    if (best == null || missing.benefit > best.benefit) {
                        best = missing;
                        bestPlannedCount = entry.getValue();
                    }
                }
            }
            if (best == null) {
                return false;
            }
            // One group of every filter saves more reads than all groups of a few.
            boolean isEmpty = best.index == 0 && bestPlannedCount >= 2 * FilterShape.GROUP_PLANE_COUNT;
            return tryLoadPlanes(best.filter, isEmpty ? FilterShape.GROUP_PLANE_COUNT : bestPlannedCount, pacer);
        }
    }

    /** Returns how many planes a new slice loads before it is published: those that beat a plane of the plan. */
    synchronized int choosePlaneCount(Slice slice) {
        updatePlan();
        int planeCount = 0;
        while (planeCount < slice.filterShape().planeCount() - omittedPlaneCount
                && computeBenefit(slice, planeCount) > marginalBenefit
                && LoadedFilter.computeBytes(slice.filterShape(), planeCount + 1) <= budgetBytes) {
            planeCount++;
        }
        return planeCount;
    }

    synchronized boolean lacksMemory() {
        long keyCount = plannedCounts.keySet().stream()
                .mapToLong(filter -> filter.getSlice().fingerprintCount())
                .sum();
        return budgetBytes < keyCount * MIN_AMPLE_BITS_PER_KEY / Byte.SIZE;
    }

    synchronized void replaceFilters(Collection<SliceFilter> removed, Collection<SliceFilter> added) {
        removed.forEach(plannedCounts::remove);
        added.forEach(filter -> plannedCounts.put(filter, 0));
        isPlanStale |= !removed.isEmpty() || !added.isEmpty();
        updateLoadedBytes();
    }

    private synchronized void updateLoadedBytes() {
        loadedBytes = plannedCounts.keySet().stream()
                .mapToLong(filter -> filter.getLoaded().getByteCount())
                .sum();
    }

    private synchronized Map<SliceFilter, Integer> getPlan() {
        updatePlan();
        return new LinkedHashMap<>(plannedCounts);
    }

    private void updatePlan() {
        int omittedCount = probeShare.computeOmittedPlaneCount(omittedPlaneCount);
        if (!isPlanStale && omittedCount == omittedPlaneCount) {
            return;
        }
        omittedPlaneCount = omittedCount;
        var planes = new PriorityQueue<Plane>(Comparator.comparingDouble(plane -> -plane.benefit));
        plannedCounts.replaceAll((_, _) -> 0);
        plannedCounts.keySet().forEach(filter -> planes.add(new Plane(filter, 0)));
        marginalBenefit = 0;
        long spareBytes = budgetBytes;
        for (Plane plane = planes.poll(); plane != null; plane = planes.poll()) {
            FilterShape shape = plane.filter.getSlice().filterShape();
            long byteCount =
                    LoadedFilter.computeBytes(shape, plane.index + 1) - LoadedFilter.computeBytes(shape, plane.index);
            if (byteCount > spareBytes) {
                marginalBenefit = Math.max(marginalBenefit, plane.benefit);
                continue;
            }
            spareBytes -= byteCount;
            plannedCounts.put(plane.filter, plane.index + 1);
            if (plane.index + 1 < shape.planeCount() - omittedPlaneCount) {
                planes.add(new Plane(plane.filter, plane.index + 1));
            }
        }
        isPlanStale = false;
    }

    /** Returns whether the next call of {@link #rebalance} can make progress. */
    private static boolean tryLoadPlanes(SliceFilter filter, int planeCount, Pacer pacer)
            throws InterruptedIOException {
        try {
            filter.loadPlanes(planeCount, pacer);
            return true;
        } catch (InterruptedIOException | ClosedByInterruptException interruption) {
            throw (InterruptedIOException) new InterruptedIOException("loading a filter").initCause(interruption);
        } catch (IOException failure) {
            if (!filter.isRetired()) {
                LOGGER.warn("cannot load a filter, so lookups read the disk instead: {}", failure.toString());
            }
            return filter.isRetired() || filter.getDamage() != null;
        }
    }

    /** Returns the reads per absent key that a plane saves, divided by its size. */
    private static double computeBenefit(Slice slice, int planeIndex) {
        double keyFraction = (double) (slice.endFingerprint() - slice.startFingerprint()) / Fingerprinter.END;
        return Math.scalb(keyFraction, -planeIndex - 1) / slice.filterShape().getPlaneBytes();
    }

    private static long requireBudget(long byteCount) {
        if (byteCount < 0) {
            throw new IllegalArgumentException("budgetBytes=%s is negative".formatted(byteCount));
        }
        return byteCount;
    }
}
