package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the metadata group has agreed on. Immutable. The encoding must end its buffer: that of release 0.1.0
 * lacks the last members, and a later feature level may append others.
 *
 * @param version rises with every committed change; the {@code with} methods keep it
 * @param initialMembersChecksum distinguishes this creation of the cluster from any other with the same configuration
 * @param plan the moves that remain after those that {@code layout} shows in progress
 * @param removedNodeIds never used again, so that a removed node cannot return with its old data
 * @param schemas every version of the schema, oldest first
 * @param lastBackup null before the first backup
 * @param formerAddresses those that a command has replaced, which no configuration file overrides the map with
 * @param registrations stored only if there is one or a later member follows, which takes the second feature level
 */
public record MetadataState(
        long version,
        int initialMembersChecksum,
        ClusterLayout layout,
        List<PlannedMove> plan,
        List<Integer> removedNodeIds,
        List<SchemaSource> schemas,
        FeatureLevels featureLevels,
        @Nullable LastBackup lastBackup,
        List<NodeAddress> formerAddresses,
        ServiceHistory serviceHistory,
        List<SourceRegistration> registrations) {
    public static MetadataState createInitial(ClusterLayout layout, String schemaText) {
        int initialMembersChecksum = layout.getNodes().stream()
                .map(node -> node.id() + ":" + node.zone())
                .collect(Collectors.joining(","))
                .hashCode();
        return new MetadataState(
                1,
                initialMembersChecksum,
                layout,
                List.of(),
                List.of(),
                List.of(new SchemaSource(schemaText, false)),
                FeatureLevels.createFinalized(FeatureRange.CURRENT_BUILD.maxLevel()),
                null,
                List.of(),
                ServiceHistory.INITIAL,
                List.of());
    }

    public static MetadataState read(ByteReader reader) {
        MetadataState state = new MetadataState(
                reader.readVarLong(),
                reader.readInt(),
                ClusterLayout.read(reader),
                reader.readList(PlannedMove::read),
                reader.readList(ByteReader::readVarInt),
                readSchemas(reader),
                reader.hasRemaining() ? FeatureLevels.read(reader) : FeatureLevels.FIRST,
                reader.hasRemaining() && reader.readBoolean() ? LastBackup.read(reader) : null,
                reader.hasRemaining() ? reader.readList(NodeAddress::read) : List.of(),
                reader.hasRemaining() ? ServiceHistory.read(reader) : ServiceHistory.INITIAL,
                reader.hasRemaining() ? reader.readList(SourceRegistration::read) : List.of());
        if (state.schemas.isEmpty()) {
            throw new MalformedDataException("the metadata has no schema");
        }
        for (PlannedMove move : state.plan) {
            if (state.layout.findNode(move.nodeId()) == null
                    || (move.partition() >= state.layout.getPartitionCount()
                            && move.partition() != ClusterLayout.METADATA_PARTITION)) {
                throw new MalformedDataException("%s names an unknown node or partition".formatted(move));
            }
        }
        LastBackup backup = state.lastBackup;
        return backup != null && reader.hasRemaining()
                ? state.withLastBackup(backup.withMaxAgeCutTime(reader.readVarLong()))
                : state;
    }

    public void write(ByteWriter writer) {
        layout.write(writer.writeVarLong(version).writeInt(initialMembersChecksum));
        writer.writeList(plan, PlannedMove::write)
                .writeList(removedNodeIds, (nodeId, out) -> out.writeVarLong(nodeId))
                .writeList(schemas, (source, out) -> source.withoutCompiled().write(out));
        schemas.forEach(source -> writer.writeSizedBytes(source.compiled()));
        featureLevels.write(writer);
        writer.writeBoolean(lastBackup != null);
        if (lastBackup != null) {
            lastBackup.write(writer);
        }
        writer.writeList(formerAddresses, NodeAddress::write);
        LastBackup inheriting = lastBackup != null && lastBackup.maxAgeCutTimeMillis() != lastBackup.cutTimeMillis()
                ? lastBackup
                : null;
        boolean endsWithHistory = registrations.isEmpty() && inheriting == null;
        serviceHistory.write(writer, endsWithHistory);
        if (!endsWithHistory) {
            writer.writeList(registrations, SourceRegistration::write);
        }
        if (inheriting != null) {
            writer.writeVarLong(inheriting.maxAgeCutTimeMillis());
        }
    }

    /** The encoding of release 0.1.0 ends before the compiled forms, so its clients can read this one. */
    private static List<SchemaSource> readSchemas(ByteReader reader) {
        List<SchemaSource> sources = reader.readList(SchemaSource::read);
        if (!reader.hasRemaining()) {
            return SchemaSource.markFirstReleaseSuccessor(sources);
        }
        List<SchemaSource> compiledSources = new ArrayList<>();
        for (SchemaSource source : sources) {
            compiledSources.add(new SchemaSource(source.text(), source.backfills(), reader.readSizedBytes()));
        }
        return List.copyOf(compiledSources);
    }

    /** Returns the map with the addresses of {@code configuredNodes}, except those that a command has replaced. */
    public ClusterLayout resolveLayout(List<NodeAddress> configuredNodes) {
        return layout.overrideAddresses(configuredNodes.stream()
                .filter(node -> !formerAddresses.contains(node))
                .toList());
    }

    /** Returns how often the metadata group has continued after accepted data loss. */
    public long getLossCount() {
        return LossCounts.getLossCount(version);
    }

    /** Returns the number of moves that are planned or in progress. */
    public int countRemainingMoves() {
        return plan.size()
                + (int) layout.streamGroups().filter(layout::isMoving).count();
    }

    public MetadataState withVersion(long newVersion) {
        return new MetadataState(
                newVersion,
                initialMembersChecksum,
                layout,
                plan,
                removedNodeIds,
                schemas,
                featureLevels,
                lastBackup,
                formerAddresses,
                serviceHistory,
                registrations);
    }

    public MetadataState withInitialMembersChecksum(int checksum) {
        return new MetadataState(
                version,
                checksum,
                layout,
                plan,
                removedNodeIds,
                schemas,
                featureLevels,
                lastBackup,
                formerAddresses,
                serviceHistory,
                registrations);
    }

    public MetadataState withPlacement(ClusterLayout newLayout, List<PlannedMove> newPlan) {
        return new MetadataState(
                version,
                initialMembersChecksum,
                newLayout,
                List.copyOf(newPlan),
                removedNodeIds,
                schemas,
                featureLevels,
                lastBackup,
                formerAddresses,
                serviceHistory,
                registrations);
    }

    public MetadataState withRemovedNodeIds(List<Integer> nodeIds) {
        return new MetadataState(
                version,
                initialMembersChecksum,
                layout,
                plan,
                List.copyOf(nodeIds),
                schemas,
                featureLevels,
                lastBackup,
                formerAddresses,
                serviceHistory,
                registrations);
    }

    public MetadataState withSchemas(List<SchemaSource> newSchemas) {
        return new MetadataState(
                version,
                initialMembersChecksum,
                layout,
                plan,
                removedNodeIds,
                List.copyOf(newSchemas),
                featureLevels,
                lastBackup,
                formerAddresses,
                serviceHistory,
                registrations);
    }

    public MetadataState withFeatureLevels(FeatureLevels levels) {
        return new MetadataState(
                version,
                initialMembersChecksum,
                layout,
                plan,
                removedNodeIds,
                schemas,
                levels,
                lastBackup,
                formerAddresses,
                serviceHistory,
                registrations);
    }

    public MetadataState withLastBackup(LastBackup backup) {
        return new MetadataState(
                version,
                initialMembersChecksum,
                layout,
                plan,
                removedNodeIds,
                schemas,
                featureLevels,
                backup,
                formerAddresses,
                serviceHistory,
                registrations);
    }

    public MetadataState withFormerAddresses(List<NodeAddress> addresses) {
        return new MetadataState(
                version,
                initialMembersChecksum,
                layout,
                plan,
                removedNodeIds,
                schemas,
                featureLevels,
                lastBackup,
                List.copyOf(addresses),
                serviceHistory,
                registrations);
    }

    public MetadataState withServiceHistory(ServiceHistory history) {
        return new MetadataState(
                version,
                initialMembersChecksum,
                layout,
                plan,
                removedNodeIds,
                schemas,
                featureLevels,
                lastBackup,
                formerAddresses,
                history,
                registrations);
    }

    public MetadataState withRegistrations(List<SourceRegistration> newRegistrations) {
        return new MetadataState(
                version,
                initialMembersChecksum,
                layout,
                plan,
                removedNodeIds,
                schemas,
                featureLevels,
                lastBackup,
                formerAddresses,
                serviceHistory,
                List.copyOf(newRegistrations));
    }
}
