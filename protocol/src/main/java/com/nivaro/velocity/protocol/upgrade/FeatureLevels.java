package com.nivaro.velocity.protocol.upgrade;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;

/**
 * The feature levels that the metadata group has committed. Neither falls. They differ only during a finalization.
 *
 * @param activeLevel the level whose messages, commands and files may be written
 * @param requiredLevel a node that has stored it starts no build without support for it
 */
public record FeatureLevels(int activeLevel, int requiredLevel) implements FeatureGate {
    public static final FeatureLevels FIRST = createFinalized(FeatureRange.FIRST_LEVEL);

    /** The name of a node's counter. */
    public static final String ACTIVE_LEVEL_COUNTER = "feature_level";

    public FeatureLevels {
        if (activeLevel < FeatureRange.FIRST_LEVEL || requiredLevel < activeLevel) {
            throw new MalformedDataException(
                    "activeLevel=%s and requiredLevel=%s are invalid".formatted(activeLevel, requiredLevel));
        }
    }

    public static FeatureLevels createFinalized(int level) {
        return new FeatureLevels(level, level);
    }

    public static FeatureLevels read(ByteReader reader) {
        return new FeatureLevels(reader.readVarInt(), reader.readVarInt());
    }

    @Override
    public boolean isLevelActive(int level) {
        return level <= activeLevel;
    }

    public void write(ByteWriter writer) {
        writer.writeVarLong(activeLevel).writeVarLong(requiredLevel);
    }
}
