package com.nivaro.velocity.testkit.load;

/** One card transaction. {@link KeySpace} turns {@code index}, {@code card} and {@code merchant} into strings. */
record Transaction(long index, int card, int merchant, int amount) {}
