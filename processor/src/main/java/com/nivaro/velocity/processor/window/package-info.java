/**
 * Window aggregates per key, off-heap.
 *
 * <p>{@code WindowStore} has one {@code WindowTable} per window length. Its {@code KeyTable} maps a key to an
 * {@code EntrySequence}: a short unsorted buffer of entries that overflows into an {@code EntryTree}. An entry is 64
 * bits ({@code EntryCodec}), and all blocks come from a {@code SlabAllocator}.
 *
 * <p>That structure has exact counts and sums over short windows. Every other function and window is an
 * {@code AggregateTable}, whose {@code TreeTable} maps a key to {@code SortedEntries}.
 *
 * <p>Throughout the package, {@code cutoff} is the latest expired time: an entry counts if its time is greater. Every
 * sum filters by the cutoff, so expiry only reclaims memory and never affects a result.
 */
@NullMarked
package com.nivaro.velocity.processor.window;

import org.jspecify.annotations.NullMarked;
