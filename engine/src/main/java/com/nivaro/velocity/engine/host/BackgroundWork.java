package com.nivaro.velocity.engine.host;

/** The optional work of a shard, with the range in which {@link ShardHost#acquireRate} adapts its rate. */
public enum BackgroundWork {
    /** In events per second, of all partitions that the shard owns. Every replica applies them. */
    BACKFILL(10_000, 50_000, 1_000_000),

    /** In bytes per second, of which 8 million are about 300,000 deltas. They are in addition to the current traffic. */
    DELTA_FETCH(8_000_000, 8_000_000, 64_000_000);

    public final double minRate;
    public final double initialRate;
    public final double maxRate;

    BackgroundWork(double minRate, double initialRate, double maxRate) {
        this.minRate = minRate;
        this.initialRate = initialRate;
        this.maxRate = maxRate;
    }
}
