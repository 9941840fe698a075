package com.nivaro.velocity.testkit.workload;

/** One card transaction. {@link KeySpace} turns {@code index}, {@code card} and {@code merchant} into strings. */
public record Transaction(long index, int card, int merchant, int amount) {}
