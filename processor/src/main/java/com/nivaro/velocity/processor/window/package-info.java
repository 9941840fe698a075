/**
 * Window aggregates per key, off-heap.
 *
 * <p>{@code WindowStore} has one {@code WindowTable} per window length, for exact counts and sums over short windows.
 * Its {@code SlidingTotals} keep running totals per key, and subtract events as an {@code ExpiryQueue} returns them.
 *
 * <p>Every other function and window is an {@code AggregateTable}, whose {@code TreeTable} maps a key to {@code
 * SortedEntries}. Both kinds find their keys in a {@code KeyTable}, and get all blocks from a {@code SlabAllocator}.
 *
 * <p>Throughout the package, {@code cutoff} is the latest expired time: an entry counts if its time is greater. The
 * timing of sweeps affects memory and speed, but never a result.
 */
@NullMarked
package com.nivaro.velocity.processor.window;

import org.jspecify.annotations.NullMarked;
