package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.TaggedSections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A part of {@link CheckpointMetadata} that is stored in its {@link TaggedSections}.
 *
 * @param capturer runs on the shard, and returns an encoder that any thread may run later. That must write nothing until the partition has applied a command of feature level 3 or higher, since release
 *     0.3.0 cannot read a checkpoint with a section
 * @param decoder runs after the positional members have been restored, and only if the checkpoint has the section
 */
public record CheckpointSection(
        int tag,
        Function<PartitionComponents, Consumer<ByteWriter>> capturer,
        BiConsumer<PartitionComponents, ByteReader> decoder) {
    static final int TOMBSTONES_TAG = 40;

    /** One element per section, each with the next free tag. They are restored in this order. */
    public static final List<CheckpointSection> ALL = List.of(
            new CheckpointSection(
                    1,
                    (components, section) -> components.lineage().writeEpochs(section),
                    (components, section) -> components.lineage().restoreEpochs(section)),
            new CheckpointSection(
                    2,
                    (components, section) -> components.restoreGuard().writeRollback(section),
                    (components, section) -> components.restoreGuard().restoreRollback(section)),
            new CheckpointSection(
                    5,
                    (components, section) ->
                            components.restoreGuard().getRecordLosses().writeCheckpoint(section),
                    (components, section) ->
                            components.restoreGuard().getRecordLosses().restoreCheckpoint(section)),
            new CheckpointSection(
                    30,
                    (components, section) -> components.archive().writeCheckpoint(section),
                    (components, section) -> components.archive().restoreCheckpoint(section)),
            new CheckpointSection(
                    31,
                    (components, section) -> components.archivedDecisions().writeCheckpoint(section),
                    (components, section) -> components.archivedDecisions().restoreCheckpoint(section)),
            new CheckpointSection(
                    TOMBSTONES_TAG,
                    components -> components.erasures().captureCheckpoint(),
                    (components, section) -> components.erasures().restoreCheckpoint(section)),
            new CheckpointSection(
                    41,
                    (components, section) ->
                            components.erasures().getForwarding().writeCheckpoint(section),
                    (components, section) ->
                            components.erasures().getForwarding().restoreCheckpoint(section)),
            new CheckpointSection(
                    3,
                    (components, section) -> components.windows().getSnapshots().writeCheckpoint(section),
                    (components, section) -> components.windows().getSnapshots().restoreCheckpoint(section)),
            new CheckpointSection(
                    60,
                    (components, section) -> components.windows().writeTimeSamples(section),
                    (components, section) -> components.windows().restoreTimeSamples(section)));

    /** Defines a section that is small enough for the shard to encode. */
    public CheckpointSection(
            int tag,
            BiConsumer<PartitionComponents, ByteWriter> encoder,
            BiConsumer<PartitionComponents, ByteReader> decoder) {
        this(
                tag,
                components -> {
                    ByteWriter content = new ByteWriter();
                    encoder.accept(components, content);
                    return section -> section.writeBytes(content.getArray(), 0, content.getSize());
                },
                decoder);
    }
}
