package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.codec.TaggedSections;
import com.nivaro.velocity.protocol.upgrade.Feature;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the metadata group has agreed on. Immutable. A new member is a {@link MetadataSection}.
 *
 * @param version rises with every committed change; the {@code with} methods keep it
 * @param initialMembersChecksum distinguishes this creation of the cluster from any other with the same configuration
 * @param plan the moves that remain after those that {@code layout} shows in progress
 * @param removedNodeIds never used again, so that a removed node cannot return with its old data
 * @param schemas every version of the schema, oldest first
 * @param lastBackup null before the first backup
 * @param formerAddresses those that a command has replaced, which no configuration file overrides the map with
 * @param sections empty unless {@link Feature#TAGGED_SECTIONS} is active in {@code featureLevels}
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
        List<SourceRegistration> registrations,
        TaggedSections sections) {
    public MetadataState {
        if (!sections.isEmpty() && !featureLevels.isActive(Feature.TAGGED_SECTIONS)) {
            throw new MalformedDataException("metadata with activeLevel=%s cannot have the sections %s"
                    .formatted(featureLevels.activeLevel(), sections.getTags()));
        }
    }

    public static MetadataState createInitial(ClusterLayout layout, String schemaText) {
        MetadataBuilder state = new MetadataBuilder(layout);
        state.initialMembersChecksum = layout.getNodes().stream()
                .map(node -> node.id() + ":" + node.zone())
                .collect(Collectors.joining(","))
                .hashCode();
        state.schemas = List.of(new SchemaSource(schemaText, false));
        state.featureLevels = FeatureLevels.createFinalized(FeatureRange.CURRENT_BUILD.maxLevel());
        return state.buildState();
    }

    /** Consumes the rest of {@code reader}. */
    public static MetadataState read(ByteReader reader) {
        return MetadataCodec.readState(reader);
    }

    /** Nothing may follow the state in {@code writer}. */
    public void write(ByteWriter writer) {
        MetadataCodec.writeState(this, writer);
    }

    public <T> T getSection(MetadataSection<T> section) {
        return section.getValue(sections);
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
        return copyState(copy -> copy.version = newVersion);
    }

    public MetadataState withInitialMembersChecksum(int checksum) {
        return copyState(copy -> copy.initialMembersChecksum = checksum);
    }

    public MetadataState withPlacement(ClusterLayout newLayout, List<PlannedMove> newPlan) {
        return copyState(copy -> {
            copy.layout = newLayout;
            copy.plan = newPlan;
        });
    }

    public MetadataState withRemovedNodeIds(List<Integer> nodeIds) {
        return copyState(copy -> copy.removedNodeIds = nodeIds);
    }

    public MetadataState withSchemas(List<SchemaSource> newSchemas) {
        return copyState(copy -> copy.schemas = newSchemas);
    }

    public MetadataState withFeatureLevels(FeatureLevels levels) {
        return copyState(copy -> copy.featureLevels = levels);
    }

    public MetadataState withLastBackup(LastBackup backup) {
        return copyState(copy -> copy.lastBackup = backup);
    }

    public MetadataState withFormerAddresses(List<NodeAddress> addresses) {
        return copyState(copy -> copy.formerAddresses = addresses);
    }

    public MetadataState withServiceHistory(ServiceHistory history) {
        return copyState(copy -> copy.serviceHistory = history);
    }

    public MetadataState withRegistrations(List<SourceRegistration> newRegistrations) {
        return copyState(copy -> copy.registrations = newRegistrations);
    }

    public <T> MetadataState withSection(MetadataSection<T> section, T value) {
        return copyState(copy -> copy.sections = section.replaceValue(sections, value));
    }

    private MetadataState copyState(Consumer<MetadataBuilder> change) {
        MetadataBuilder copy = new MetadataBuilder(this);
        change.accept(copy);
        return copy.buildState();
    }
}
