package com.nivaro.velocity.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.fuzz.Inputs;
import com.nivaro.velocity.protocol.LastBackup;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataSection;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import com.nivaro.velocity.protocol.upgrade.FeatureLevels;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import java.util.List;
import java.util.Map;

/** Decodes a snapshot, or else a sequence of node reports and commands, which it evaluates and schedules. */
public final class MetadataTarget implements FuzzTarget {
    private static final MetadataState INITIAL_STATE = MetadataState.createInitial(Inputs.LAYOUT, Inputs.SCHEMA_TEXT);

    @Override
    public List<byte[]> createSeeds() {
        NodeAddress node = new NodeAddress(4, Inputs.LAYOUT.getNode(1).zone(), "host", 4);
        ByteWriter steps = new ByteWriter().writeBoolean(false);
        new MetadataCommand.Rebalance(List.of(node), List.of(1)).write(steps.writeByte(NodeAddress.NO_NODE));
        for (int nodeId = 1; nodeId <= node.id(); nodeId++) {
            new NodeReport(
                            2,
                            List.of(new ReplicaReport(0, 4, 1000)),
                            FeatureRange.CURRENT_BUILD,
                            new FeatureLevels(2, 3),
                            new DiskReport(9000, 100, 200, 300, Map.of(0, 500L)),
                            new MemoryReport(400, 8000),
                            1,
                            new SchemaSource("", false, new byte[] {1}))
                    .write(steps.writeByte(nodeId));
        }
        new MetadataCommand.FinalizeUpgrade(3, true).write(steps.writeByte(NodeAddress.NO_NODE));
        new MetadataCommand.CancelMoves().write(steps.writeByte(NodeAddress.NO_NODE));
        new MetadataCommand.RemoveNodes(List.of(1)).write(steps.writeByte(NodeAddress.NO_NODE));
        ByteWriter snapshot = new ByteWriter().writeBoolean(true);
        new MetadataSnapshot(RecoveryPoint.EMPTY, INITIAL_STATE).write(snapshot);
        ByteWriter taggedSnapshot = new ByteWriter().writeBoolean(true);
        var section =
                new MetadataSection<>(1000, "", ByteReader::readString, (text, writer) -> writer.writeString(text));
        MetadataState tagged =
                INITIAL_STATE.withLastBackup(new LastBackup(5, 6)).withSection(section, "value");
        new MetadataSnapshot(RecoveryPoint.EMPTY, tagged).write(taggedSnapshot);
        return List.of(steps.toByteArray(), snapshot.toByteArray(), taggedSnapshot.toByteArray());
    }

    @Override
    public void runInput(byte[] input) {
        ByteReader reader = new ByteReader(input);
        try {
            if (reader.readBoolean()) {
                assertThat(MetadataSnapshot.read(reader).state().countRemainingMoves())
                        .isNotNegative();
            } else {
                runSteps(reader);
            }
        } catch (MalformedDataException | VelocityException refusal) {
            assertThat(refusal.getMessage()).isNotBlank();
        }
    }

    private static void runSteps(ByteReader reader) {
        MetadataState state = INITIAL_STATE;
        Observations observations = new Observations(0);
        for (int step = 0; reader.hasRemaining() && step < 32; step++) {
            observations.advanceTime(step * 500_000_000L);
            int nodeId = reader.readByte();
            if (nodeId == NodeAddress.NO_NODE) {
                state = MetadataCommands.evaluateCommand(
                        state,
                        MetadataCommand.read(reader),
                        observations,
                        () -> new SchemaCommands(Inputs.SCHEMA, false));
            } else {
                observations.addReport(nodeId, NodeReport.read(reader));
            }
            state = MoveScheduler.advanceMoves(state, observations);
            state = new SchemaCommands(Inputs.SCHEMA, false).advanceRevision(state, observations.listSchemaReports());
            ByteWriter writer = new ByteWriter();
            state.write(writer);
            try {
                assertThat(MetadataState.read(new ByteReader(writer.toByteArray()))
                                .plan())
                        .isEqualTo(state.plan());
            } catch (MalformedDataException failure) {
                throw new AssertionError("a replica could not decode the leader's state", failure);
            }
        }
    }
}
