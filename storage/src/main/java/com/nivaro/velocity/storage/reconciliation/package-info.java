/** Finds the records that a replica lacks, and what their absence has caused ({@code journal/design/reconciliation.md}). */
@NullMarked
package com.nivaro.velocity.storage.reconciliation;

import org.jspecify.annotations.NullMarked;
