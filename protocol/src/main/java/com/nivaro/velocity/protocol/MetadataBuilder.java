package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.TaggedSections;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The mutable members of a {@link MetadataState}. Their initial values are those of an encoding that omits them. */
final class MetadataBuilder {
    long version = 1;
    int initialMembersChecksum;
    ClusterLayout layout;
    List<PlannedMove> plan = List.of();
    List<Integer> removedNodeIds = List.of();
    List<SchemaSource> schemas = List.of();
    FeatureLevels featureLevels = FeatureLevels.FIRST;

    @Nullable
    LastBackup lastBackup;

    List<NodeAddress> formerAddresses = List.of();
    ServiceHistory serviceHistory = ServiceHistory.INITIAL;
    List<SourceRegistration> registrations = List.of();
    TaggedSections sections = TaggedSections.EMPTY;

    MetadataBuilder(ClusterLayout layout) {
        this.layout = layout;
    }

    MetadataBuilder(MetadataState state) {
        version = state.version();
        initialMembersChecksum = state.initialMembersChecksum();
        layout = state.layout();
        plan = state.plan();
        removedNodeIds = state.removedNodeIds();
        schemas = state.schemas();
        featureLevels = state.featureLevels();
        lastBackup = state.lastBackup();
        formerAddresses = state.formerAddresses();
        serviceHistory = state.serviceHistory();
        registrations = state.registrations();
        sections = state.sections();
    }

    MetadataState buildState() {
        return new MetadataState(
                version,
                initialMembersChecksum,
                layout,
                List.copyOf(plan),
                List.copyOf(removedNodeIds),
                List.copyOf(schemas),
                featureLevels,
                lastBackup,
                List.copyOf(formerAddresses),
                serviceHistory,
                List.copyOf(registrations),
                sections);
    }
}
