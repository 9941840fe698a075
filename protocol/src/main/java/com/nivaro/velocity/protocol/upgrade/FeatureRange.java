package com.nivaro.velocity.protocol.upgrade;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;

/** The feature levels at which a build can run, both inclusive. */
public record FeatureRange(int minLevel, int maxLevel) {
    /** The level of data that releases 0.1.0 and 0.2.0 stored. It is read and converted, but never written. */
    public static final int FIRST_LEVEL = 1;

    /** The level of release 0.3.0. */
    public static final int SECOND_LEVEL = 2;

    /** The level of release 0.4.0. {@link Feature} names the behaviours of this level and of later ones. */
    public static final int THIRD_LEVEL = 3;

    /** The level of release 0.5.0. */
    public static final int FOURTH_LEVEL = 4;

    /** A release that adds a peer message, a log command or a file format raises {@code maxLevel} by one. */
    public static final FeatureRange CURRENT_BUILD = new FeatureRange(SECOND_LEVEL, FOURTH_LEVEL);

    /** The names of a node's counters. */
    public static final String MIN_LEVEL_COUNTER = "min_feature_level";

    public static final String MAX_LEVEL_COUNTER = "max_feature_level";

    public FeatureRange {
        if (minLevel < FIRST_LEVEL || maxLevel < minLevel) {
            throw new MalformedDataException(
                    "minLevel=%s and maxLevel=%s are no range of feature levels".formatted(minLevel, maxLevel));
        }
    }

    public static FeatureRange read(ByteReader reader) {
        return new FeatureRange(reader.readVarInt(), reader.readVarInt());
    }

    public void write(ByteWriter writer) {
        writer.writeVarLong(minLevel).writeVarLong(maxLevel);
    }

    public boolean supportsLevel(int level) {
        return minLevel <= level && level <= maxLevel;
    }

    public boolean supportsLevels(FeatureLevels levels) {
        return supportsLevel(levels.activeLevel()) && supportsLevel(levels.requiredLevel());
    }

    /** Returns why node {@code nodeId}, which has this range, cannot run in a cluster with {@code levels}. */
    public String describeMismatch(int nodeId, FeatureLevels levels) {
        return levels.requiredLevel() > maxLevel
                ? "the cluster requires feature level %s, but node %s supports %s; install a newer release on it"
                        .formatted(levels.requiredLevel(), nodeId, this)
                : ("the cluster is at feature level %s, but node %s supports %s; either run release 0.3.0 on all nodes"
                                + " and then `velocity upgrade finalize`, or stop all nodes and start each once with"
                                + " `velocity server --convert-data`")
                        .formatted(levels.activeLevel(), nodeId, this);
    }

    @Override
    public String toString() {
        return minLevel == maxLevel ? String.valueOf(minLevel) : minLevel + " to " + maxLevel;
    }
}
