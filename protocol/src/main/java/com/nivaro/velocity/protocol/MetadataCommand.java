package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A change to the {@link MetadataState}. Repeating one has no further effect, so clients retry freely. The body of
 * {@code METADATA_COMMAND} is a dry-run flag and a command, and the answer is the resulting state.
 */
public sealed interface MetadataCommand {
    static MetadataCommand read(ByteReader reader) {
        int code = reader.readByte();
        return switch (code) {
            case Rebalance.CODE ->
                new Rebalance(reader.readList(NodeAddress::read), reader.readList(ByteReader::readVarInt));
            case RemoveNodes.CODE -> new RemoveNodes(reader.readList(ByteReader::readVarInt));
            case ApplySchema.CODE ->
                new ApplySchema(
                        reader.readVarInt(),
                        reader.readString(),
                        SchemaSource.read(reader),
                        ApplySchema.readRisks(reader));
            case FinalizeUpgrade.CODE ->
                new FinalizeUpgrade(reader.readVarInt(), reader.hasRemaining() && reader.readBoolean());
            case CancelMoves.CODE -> new CancelMoves();
            case RecordBackup.CODE -> RecordBackup.readBody(reader);
            case RegisterSource.CODE -> RegisterSource.readBody(reader);
            default -> throw new MalformedDataException("unknown metadata command %s".formatted(code));
        };
    }

    void write(ByteWriter writer);

    /**
     * Adds and drains nodes, either list possibly empty, and replaces the plan by one that balances the active nodes.
     * Adding a node that is already a member updates its address and cancels its drain.
     */
    record Rebalance(List<NodeAddress> addedNodes, List<Integer> drainedNodeIds) implements MetadataCommand {
        private static final int CODE = 1;

        @Override
        public void write(ByteWriter writer) {
            writer.writeByte(CODE)
                    .writeList(addedNodes, NodeAddress::write)
                    .writeList(drainedNodeIds, (nodeId, out) -> out.writeVarLong(nodeId));
        }
    }

    /** Drops the plan, takes back the running moves, and cancels the drain of each node that keeps a replica. */
    record CancelMoves() implements MetadataCommand {
        private static final int CODE = 20;

        @Override
        public void write(ByteWriter writer) {
            writer.writeByte(CODE);
        }
    }

    /** Removes nodes that hold no replicas. */
    record RemoveNodes(List<Integer> nodeIds) implements MetadataCommand {
        private static final int CODE = 2;

        @Override
        public void write(ByteWriter writer) {
            writer.writeByte(CODE).writeList(nodeIds, (nodeId, out) -> out.writeVarLong(nodeId));
        }
    }

    /**
     * Makes {@code source} the version after {@code baseVersion}, which must be the latest.
     *
     * @param sourceName the file name to use in error messages
     * @param allowedRisks a change with any other risk is refused
     */
    record ApplySchema(int baseVersion, String sourceName, SchemaSource source, Set<SchemaRisk> allowedRisks)
            implements MetadataCommand {
        /** With a number, the {@code sourceName} of a rollback whose target the operator has not named. */
        public static final String ROLLBACK_NAME_PREFIX = "the rollback to schema version ";

        private static final int CODE = 3;

        public ApplySchema(int baseVersion, String sourceName, SchemaSource source) {
            this(baseVersion, sourceName, source, Set.of());
        }

        public boolean isRollback() {
            return sourceName.startsWith(ROLLBACK_NAME_PREFIX);
        }

        @Override
        public void write(ByteWriter writer) {
            source.write(writer.writeByte(CODE).writeVarLong(baseVersion).writeString(sourceName));
            // A node of release 0.3.0 refuses an unknown ordinal, but ignores what follows the list.
            List<SchemaRisk> listedRisks = allowedRisks.stream()
                    .filter(risk -> risk != SchemaRisk.EVENT_LOSS)
                    .sorted()
                    .toList();
            writer.writeList(listedRisks, (risk, out) -> out.writeEnum(risk));
            writer.writeBoolean(allowedRisks.contains(SchemaRisk.EVENT_LOSS));
        }

        private static Set<SchemaRisk> readRisks(ByteReader reader) {
            Set<SchemaRisk> risks = new HashSet<>(reader.readList(input -> input.readEnum(SchemaRisk.class)));
            if (reader.hasRemaining() && reader.readBoolean()) {
                risks.add(SchemaRisk.EVENT_LOSS);
            }
            return Set.copyOf(risks);
        }

        /** Omits the text, which the metadata retains, so that an audit record stays short. */
        @Override
        public String toString() {
            return "ApplySchema[baseVersion=%s, backfills=%b, allowedRisks=%s]"
                    .formatted(baseVersion, source.backfills(), allowedRisks);
        }
    }

    /**
     * Takes the next step towards feature level {@code level}. The sender repeats it until that level is active.
     *
     * @param allowsNewDecisionIds whether to end the old rules for decision ids also if the cluster has lost writes
     */
    record FinalizeUpgrade(int level, boolean allowsNewDecisionIds) implements MetadataCommand {
        private static final int CODE = 30;

        public FinalizeUpgrade(int level) {
            this(level, false);
        }

        /** Release 0.3.0 has no {@code allowsNewDecisionIds}, so the default is omitted. */
        @Override
        public void write(ByteWriter writer) {
            writer.writeByte(CODE).writeVarLong(level);
            if (allowsNewDecisionIds) {
                writer.writeBoolean(true);
            }
        }
    }

    /**
     * Stores {@code registration} unless its source has one.
     *
     * @param isForced whether to store it also if the cluster may have lost an earlier one
     * @param isReplacement whether to store it also if its source has one
     */
    record RegisterSource(SourceRegistration registration, boolean isForced, boolean isReplacement)
            implements MetadataCommand {
        private static final int CODE = 40;

        public static RegisterSource readBody(ByteReader reader) {
            return new RegisterSource(SourceRegistration.read(reader), reader.readBoolean(), reader.readBoolean());
        }

        public void writeBody(ByteWriter writer) {
            registration.write(writer);
            writer.writeBoolean(isForced).writeBoolean(isReplacement);
        }

        @Override
        public void write(ByteWriter writer) {
            writeBody(writer.writeByte(CODE));
        }
    }

    /**
     * Records a complete backup, so that the cluster can report its age.
     *
     * @param target empty below feature level 4
     * @param startsSchedule whether further backups to {@code target} are expected, if it has no schedule yet
     */
    record RecordBackup(LastBackup backup, String target, boolean startsSchedule) implements MetadataCommand {
        private static final int CODE = 10;

        public RecordBackup {
            target = target.substring(Math.max(0, target.length() - BackupSchedules.MAX_TARGET_LENGTH));
        }

        public RecordBackup(LastBackup backup) {
            this(backup, "", false);
        }

        private static RecordBackup readBody(ByteReader reader) {
            LastBackup backup = LastBackup.read(reader);
            return reader.hasRemaining()
                    ? new RecordBackup(backup, reader.readString(), reader.readBoolean())
                    : new RecordBackup(backup);
        }

        @Override
        public void write(ByteWriter writer) {
            backup.write(writer.writeByte(CODE));
            if (!target.isEmpty()) {
                writer.writeString(target).writeBoolean(startsSchedule);
            }
        }
    }
}
