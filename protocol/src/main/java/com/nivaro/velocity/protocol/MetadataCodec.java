package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.codec.TaggedSections;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import java.util.ArrayList;
import java.util.List;

/**
 * The encoding of {@link MetadataState}: the positional members of feature level 2, which are fixed, and then the tagged
 * sections. It ends after the last member that differs from its default. A client of release 0.3.0 ignores the sections.
 */
final class MetadataCodec {
    private MetadataCodec() {}

    static MetadataState readState(ByteReader reader) {
        long version = reader.readVarLong();
        int initialMembersChecksum = reader.readInt();
        MetadataBuilder state = new MetadataBuilder(ClusterLayout.read(reader));
        state.version = version;
        state.initialMembersChecksum = initialMembersChecksum;
        state.plan = reader.readList(PlannedMove::read);
        state.removedNodeIds = reader.readList(ByteReader::readVarInt);
        state.schemas = readSchemas(reader);
        if (reader.hasRemaining()) {
            state.featureLevels = FeatureLevels.read(reader);
        }
        if (reader.hasRemaining() && reader.readBoolean()) {
            state.lastBackup = LastBackup.read(reader);
        }
        if (reader.hasRemaining()) {
            state.formerAddresses = reader.readList(NodeAddress::read);
        }
        if (reader.hasRemaining()) {
            state.serviceHistory = ServiceHistory.read(reader);
        }
        if (reader.hasRemaining()) {
            state.registrations = reader.readList(SourceRegistration::read);
        }
        if (reader.hasRemaining() && state.lastBackup != null) {
            state.lastBackup = state.lastBackup.withMaxAgeCutTime(reader.readVarLong());
        }
        if (reader.hasRemaining()) {
            state.sections = TaggedSections.read(reader);
        }
        return requireValid(state.buildState());
    }

    static void writeState(MetadataState state, ByteWriter writer) {
        state.layout().write(writer.writeVarLong(state.version()).writeInt(state.initialMembersChecksum()));
        writer.writeList(state.plan(), PlannedMove::write)
                .writeList(state.removedNodeIds(), (nodeId, out) -> out.writeVarLong(nodeId))
                .writeList(
                        state.schemas(),
                        (source, out) -> source.withoutCompiled().write(out));
        state.schemas().forEach(source -> writer.writeSizedBytes(source.compiled()));
        state.featureLevels().write(writer);
        LastBackup backup = state.lastBackup();
        writer.writeBoolean(backup != null);
        if (backup != null) {
            backup.write(writer);
        }
        writer.writeList(state.formerAddresses(), NodeAddress::write);
        boolean hasSections = !state.sections().isEmpty();
        boolean continuesAfterRegistrations =
                hasSections || (backup != null && backup.maxAgeCutTimeMillis() != backup.cutTimeMillis());
        boolean endsWithHistory = state.registrations().isEmpty() && !continuesAfterRegistrations;
        state.serviceHistory().write(writer, endsWithHistory);
        if (!endsWithHistory) {
            writer.writeList(state.registrations(), SourceRegistration::write);
        }
        if (backup != null && continuesAfterRegistrations) {
            writer.writeVarLong(backup.maxAgeCutTimeMillis());
        }
        if (hasSections) {
            state.sections().write(writer);
        }
    }

    /** The encoding of release 0.1.0 ends before the compiled forms. */
    private static List<SchemaSource> readSchemas(ByteReader reader) {
        List<SchemaSource> sources = reader.readList(SchemaSource::read);
        if (!reader.hasRemaining()) {
            return SchemaSource.markFirstReleaseSuccessor(sources);
        }
        List<SchemaSource> compiledSources = new ArrayList<>();
        for (SchemaSource source : sources) {
            compiledSources.add(new SchemaSource(source.text(), source.backfills(), reader.readSizedBytes()));
        }
        return compiledSources;
    }

    private static MetadataState requireValid(MetadataState state) {
        if (state.schemas().isEmpty()) {
            throw new MalformedDataException("the metadata has no schema");
        }
        for (PlannedMove move : state.plan()) {
            if (state.layout().findNode(move.nodeId()) == null
                    || (move.partition() >= state.layout().getPartitionCount()
                            && move.partition() != ClusterLayout.METADATA_PARTITION)) {
                throw new MalformedDataException("%s names an unknown node or partition".formatted(move));
            }
        }
        return state;
    }
}
