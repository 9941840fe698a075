package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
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

    /** One scan of all filters queues this fraction of them, so loading them does not take quadratic time. */
    private static final int SCANS_PER_PASS = 64;

    final ProbeShare probeShare = new ProbeShare();

    private final Object rebalanceLock = new Object();

    /** By falling benefit. Guarded by {@link #rebalanceLock}. */
    private final ArrayDeque<Load> pendingLoads = new ArrayDeque<>();

    /** Whether the last scan has found every filter as planned. Guarded by {@link #rebalanceLock}. */
    private boolean isPlanLoaded;
    /** The number of planes that each published filter should have, or 0 until the next plan. */
    private final Map<SliceFilter, Integer> plannedCounts = new LinkedHashMap<>();

    private volatile long loadedBytes;
    private long budgetBytes;
    private boolean isPlanStale;

    /** Whether {@link #pendingLoads} follow from the last plan. */
    private boolean isPlanScanned;
    /** The last planes of every filter that stay on disk whatever the budget, because few keys reach the filters. */
    private int omittedPlaneCount;
    /** The benefit of the best plane that the plan leaves out. */
    private double marginalBenefit;

    private record Plane(SliceFilter filter, int index, double benefit) {
        Plane(SliceFilter filter, int index) {
            this(filter, index, computeBenefit(filter.getSlice(), index));
        }
    }

    private record Load(Plane firstPlane, int plannedCount) {}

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
        synchronized (rebalanceLock) {
            if (!isPlanCurrent() || (pendingLoads.isEmpty() && !isPlanLoaded)) {
                try {
                    scanFilters(pacer);
                } finally {
                    updateLoadedBytes();
                }
            }
            Load load = pendingLoads.poll();
            if (load == null) {
                return false;
            }
            SliceFilter filter = load.firstPlane.filter;
            long previousBytes = filter.getLoaded().getByteCount();
            // One group of every filter saves more reads than all groups of a few.
            boolean isEmpty = load.firstPlane.index == 0 && load.plannedCount >= 2 * FilterShape.GROUP_PLANE_COUNT;
            boolean canProgress =
                    tryLoadPlanes(filter, isEmpty ? FilterShape.GROUP_PLANE_COUNT : load.plannedCount, pacer);
            addLoadedBytes(filter.getLoaded().getByteCount() - previousBytes);
            return canProgress;
        }
    }

    /** Unloads the planes beyond the plan, and queues the most useful loads. */
    private void scanFilters(Pacer pacer) throws InterruptedIOException {
        pendingLoads.clear();
        isPlanLoaded = false;
        Map<SliceFilter, Integer> plan = takePlan();
        List<Load> loads = new ArrayList<>();
        for (Map.Entry<SliceFilter, Integer> entry : plan.entrySet()) {
            SliceFilter filter = entry.getKey();
            int loadedCount = filter.getLoaded().planeCount();
            if (loadedCount > entry.getValue()) {
                tryLoadPlanes(filter, entry.getValue(), pacer);
            } else if (loadedCount < entry.getValue() && filter.getDamage() == null) {
                loads.add(new Load(new Plane(filter, loadedCount), entry.getValue()));
            }
        }
        isPlanLoaded = plan.entrySet().stream()
                .allMatch(entry -> entry.getKey().getLoaded().planeCount() == entry.getValue());
        loads.stream()
                .sorted(Comparator.comparingDouble(load -> -load.firstPlane.benefit))
                .limit(Math.ceilDiv(plan.size(), SCANS_PER_PASS))
                .forEach(pendingLoads::add);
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

    /** The next scan corrects the sum if the filter was replaced meanwhile. */
    private synchronized void addLoadedBytes(long byteCount) {
        loadedBytes = Math.max(0, loadedBytes + byteCount);
    }

    private synchronized boolean isPlanCurrent() {
        updatePlan();
        return isPlanScanned;
    }

    private synchronized Map<SliceFilter, Integer> takePlan() {
        updatePlan();
        isPlanScanned = true;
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
        isPlanScanned = false;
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
