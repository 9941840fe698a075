package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.aggregate.InexactTotals;
import com.nivaro.velocity.processor.compiler.SchemaException;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.codec.TaggedSections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The format of the state that is neither a record nor a window input: a {@code u8} format version, the identity of the
 * partition and of its first schema, the revisions that lead to the current one, and then each component's positional member.
 * Those are fixed. New state is a {@link CheckpointSection}.
 */
public record CheckpointMetadata(int partition, int partitionCount, List<CheckpointSection> knownSections) {
    /** {@link TaggedSections}, and then the metadata in one of the other formats. It is used only if there is a section. */
    private static final int TAGGED_VERSION = 7;

    private static final int VERSION = 5;

    /** Has members on accepted data loss before the outbox. */
    private static final int DATA_LOSS_VERSION = 6;

    /** The format of release 0.1.0, which lacks the members that {@link #restorePositionalMembers} reads conditionally. */
    private static final int V010_VERSION = 4;

    public CheckpointMetadata(int partition, int partitionCount) {
        this(partition, partitionCount, CheckpointSection.ALL);
    }

    /** Captures the state. Any thread may call the result, which joins the parts. */
    public Supplier<byte[]> captureState(PartitionComponents components) {
        InexactTotals inexactTotals = new InexactTotals(components.windows());
        long offset = components.progress().getOffset();
        boolean hasDataLoss = components.lineage().hasFirstOffsets()
                || components.lineage().hasStepDownAt(offset)
                || !inexactTotals.isEmpty();
        ByteWriter metadata = new ByteWriter(1024);
        Map<Integer, Consumer<ByteWriter>> sectionEncoders = knownSections.stream()
                .collect(Collectors.toMap(
                        CheckpointSection::tag, section -> section.capturer().apply(components)));
        metadata.writeByte(hasDataLoss ? DATA_LOSS_VERSION : VERSION);
        metadata.writeVarLong(partition).writeVarLong(partitionCount);
        Schema schema = components.getSchema();
        metadata.writeLong(schema.getOriginChecksum());
        metadata.writeList(
                schema.getRevision() == 1
                        ? List.of()
                        : List.of(schema.getSource().withoutText()),
                SchemaSource::write);
        components.windows().writeCheckpoint(metadata);
        components.progress().writeCheckpoint(metadata);
        components.digest().writeCheckpoint(metadata);
        components.feed().writeCheckpoint(metadata);
        components.stateUpdates().writeCheckpoint(metadata);
        components.restoreGuard().writeCheckpoint(metadata);
        components.inbox().writeCheckpoint(metadata);
        components.inbox().getLossDetector().writeCheckpoint(metadata);
        components.lineage().writeCheckpoint(metadata);
        new TimeSteps(components).writeCheckpoint(metadata);
        if (hasDataLoss) {
            components.lineage().writeFirstOffsets(metadata);
            components.lineage().writeStepDown(offset, metadata);
            inexactTotals.writeCheckpoint(metadata);
        }
        List<byte[]> outboxParts = components.outbox().encodeCheckpoint();
        ByteWriter lastSection = new ByteWriter();
        components.windows().getRules().writeCheckpoint(lastSection);
        if (components.windows().getRules().isActive()) {
            components.inbox().writeChecksums(lastSection);
            components.outbox().writeChecksums(lastSection);
            components.inbox().writeReflectedOffsets(lastSection);
        }
        components.progress().getFences().writeCheckpoint(lastSection);
        return () -> {
            ByteWriter encoded = new ByteWriter(1024);
            writeSections(sectionEncoders, encoded);
            encoded.writeBytes(metadata.getArray(), 0, metadata.getSize());
            outboxParts.forEach(encoded::writeBytes);
            return encoded.writeBytes(lastSection.toByteArray()).toByteArray();
        };
    }

    private static void writeSections(Map<Integer, Consumer<ByteWriter>> encodersByTag, ByteWriter metadata) {
        TaggedSections sections = TaggedSections.EMPTY;
        for (Map.Entry<Integer, Consumer<ByteWriter>> encoder : encodersByTag.entrySet()) {
            sections = sections.withSection(encoder.getKey(), encoder.getValue());
        }
        if (!sections.isEmpty()) {
            sections.write(metadata.writeByte(TAGGED_VERSION));
        }
    }

    /** Throws {@link IllegalStateException} for an unknown format version or section, which the next checkpoint would drop. */
    public void restoreState(byte[] encoded, PartitionComponents components) {
        ByteReader metadata = new ByteReader(encoded);
        int version = metadata.readByte();
        TaggedSections sections = TaggedSections.EMPTY;
        if (version == TAGGED_VERSION) {
            sections = TaggedSections.read(metadata);
            version = metadata.readByte();
        }
        List<Integer> knownTags =
                knownSections.stream().map(CheckpointSection::tag).toList();
        if (version < V010_VERSION || version > DATA_LOSS_VERSION || !knownTags.containsAll(sections.getTags())) {
            throw new IllegalStateException(
                    "checkpoint metadata has format version=%s and the sections %s, but this release reads versions %s to %s and the sections %s"
                            .formatted(version, sections.getTags(), V010_VERSION, TAGGED_VERSION, knownTags));
        }
        restorePositionalMembers(version, metadata, components);
        for (CheckpointSection section : knownSections) {
            sections.decodeSection(section.tag(), reader -> section.decoder().accept(components, reader));
        }
    }

    /**
     * What a search for erasures needs of a checkpoint.
     *
     * @param schemas lead from the first version to the checkpoint's
     * @param mayHaveLostData false proves that the partition has never accepted a loss
     */
    public record ErasureSummary(Tombstones tombstones, List<SchemaSource> schemas, boolean mayHaveLostData) {}

    /** Decodes only the start of a checkpoint. */
    public static ErasureSummary readErasureSummary(byte[] encoded) {
        ByteReader metadata = new ByteReader(encoded);
        int version = metadata.readByte();
        Tombstones tombstones = Tombstones.EMPTY;
        if (version == TAGGED_VERSION) {
            tombstones = TaggedSections.read(metadata)
                    .decodeSection(CheckpointSection.TOMBSTONES_TAG, Tombstones.EMPTY, Tombstones::read);
            version = metadata.readByte();
        }
        if (version < V010_VERSION || version > DATA_LOSS_VERSION) {
            throw new MalformedDataException("checkpoint metadata has format version=" + version);
        }
        metadata.readVarInt();
        metadata.readVarInt();
        metadata.readLong();
        return new ErasureSummary(tombstones, metadata.readList(SchemaSource::read), version == DATA_LOSS_VERSION);
    }

    private void restorePositionalMembers(int version, ByteReader metadata, PartitionComponents components) {
        boolean isV010Format = version == V010_VERSION;
        boolean hasDataLoss = version == DATA_LOSS_VERSION;
        int storedPartition = metadata.readVarInt();
        int storedPartitionCount = metadata.readVarInt();
        if (storedPartition != partition || storedPartitionCount != partitionCount) {
            throw new IllegalStateException("the checkpoint is of partition %s of %s, but expected partition %s of %s"
                    .formatted(storedPartition, storedPartitionCount, partition, partitionCount));
        }
        if (metadata.readLong() != components.getSchema().getOriginChecksum()) {
            throw new IllegalStateException(
                    "the checkpoint of partition=%s was written with another schema than version 1 of this cluster"
                            .formatted(partition));
        }
        for (SchemaSource source : metadata.readList(SchemaSource::read)) {
            try {
                components.changeSchema(components.getSchema().resolveSuccessor(source));
            } catch (SchemaException exception) {
                throw new MalformedDataException("the checkpoint has an invalid schema: " + exception.getMessage());
            }
        }
        components.windows().restoreCheckpoint(metadata, isV010Format);
        components.progress().restoreCheckpoint(metadata);
        components.digest().restoreCheckpoint(metadata, isV010Format);
        components.feed().restoreCheckpoint(metadata, isV010Format);
        components.stateUpdates().restoreCheckpoint(metadata);
        components.restoreGuard().restoreCheckpoint(metadata);
        components.inbox().restoreCheckpoint(metadata);
        if (!isV010Format) {
            components.inbox().getLossDetector().restoreCheckpoint(metadata);
            components.lineage().restoreCheckpoint(metadata);
        }
        new TimeSteps(components).restoreCheckpoint(metadata, isV010Format);
        if (hasDataLoss) {
            components.lineage().restoreFirstOffsets(metadata);
            components.lineage().applyStepDown(metadata, components.progress().getOffset());
            new InexactTotals(components.windows()).restoreCheckpoint(metadata);
        }
        components
                .outbox()
                .restoreCheckpoint(metadata, isV010Format, components.progress().getOffset());
        components.windows().getRules().restoreCheckpoint(metadata);
        if (components.windows().getRules().isActive()) {
            components.inbox().restoreChecksums(metadata);
            components.outbox().restoreChecksums(metadata);
            components.inbox().restoreReflectedOffsets(metadata);
        }
        components.progress().getFences().restoreCheckpoint(metadata);
        metadata.requireEnd();
    }
}
