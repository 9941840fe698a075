package com.nivaro.velocity.engine.delta;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.context.LayoutHolder;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.host.ShardConfig;
import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.fuzz.Inputs;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.format.OutboxRecord;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Passes announcements to the owner of the only partition, or a spilled block through its outbox to itself, as the first
 * byte selects. They may be refused as malformed, but whatever is logged must apply.
 */
public final class DeltaStreamTarget implements FuzzTarget {
    private static final long LOG_TIME = 1_800_000_000_000L;
    private static final ClusterLayout LAYOUT = new ClusterLayout(
            new UUID(0, 1),
            1,
            IntStream.rangeClosed(1, 3)
                    .mapToObj(SimulatedCluster::createAddress)
                    .toList());

    /** Collects the commands of one entry. */
    private record OpenEntry(ByteWriter entry) implements CommandLog {
        @Override
        public void addInternalCommand(Consumer<ByteWriter> commandEncoder, long nowNanos) {
            commandEncoder.accept(entry);
        }

        @Override
        public boolean isSteppingTime() {
            return false;
        }
    }

    @Override
    public List<byte[]> createSeeds() {
        try (PartitionState state = createState()) {
            ByteWriter entry = new ByteWriter().writeLong(LOG_TIME);
            byte[] body = Inputs.writeAppend(new ByteWriter(), "e1", "4000").toByteArray();
            state.prepareWrite(FrameType.APPEND, new ByteReader(body)).writeCommand(new byte[1][], LOG_TIME, entry);
            state.applyEntry(1, entry.toByteArray(), 0, null);
            ByteReader newRuns = state.getOutbox().takeNewRuns(new ByteReader());
            byte[] runEntry = newRuns.readBytes(newRuns.getRemaining());
            DeltaAnnouncement announcement = new DeltaAnnouncement();
            announcement.endOffset = 1;
            ByteWriter announcements = new ByteWriter().writeByte(0).writeLong(1);
            int prefixOffset = announcement.writeHeader(announcements);
            announcements.writeBytes(runEntry).endLengthPrefix(prefixOffset);
            return List.of(
                    announcements.toByteArray(),
                    new ByteWriter().writeByte(1).writeBytes(runEntry).toByteArray());
        }
    }

    @Override
    public void runInput(byte[] input) {
        try (PartitionState state = createState()) {
            var config = new ShardConfig(LAYOUT, 1, 0, 1, 0, null, null);
            ShardContext context =
                    new ShardContext(config, new LayoutHolder(LAYOUT), null, null, null, null, null, null);
            SourceProofs proofs = new SourceProofs(1, 0);
            SourceNodes sourceNodes = new SourceNodes(context);
            OpenEntry log = new OpenEntry(new ByteWriter().writeLong(LOG_TIME));
            DeltaReceiver receiver =
                    new DeltaReceiver(0, 1, state, log, () -> true, new DeltaFetcher(null, sourceNodes, null, 0));
            DeltaDestination destination = new DeltaDestination(0, state, proofs);
            destination.receiver = receiver;
            DeltaSubscriber subscriber = new DeltaSubscriber(context, proofs, sourceNodes, 0, 0);
            subscriber.addDestination(destination);
            try {
                ByteReader body = new ByteReader(input);
                if (body.readBoolean()) {
                    ByteWriter record =
                            OutboxRecord.writeHeader(0, new ByteWriter()).writeBytes(input, 1, input.length - 1);
                    ByteWriter batch = new ByteWriter();
                    state.getOutbox().writeSpilledBatch(0, 0, record.toByteArray(), batch);
                    receiver.receiveBatch(0, new ByteReader(batch.toByteArray()), 0);
                } else {
                    subscriber.receiveAnnouncements(2, body, 0);
                }
            } catch (MalformedDataException _) {
                // What was staged before the error is still logged.
            }
            receiver.tryLogStagedRuns(0);
            state.applyEntry(1, log.entry().toByteArray(), 0, null);
            assertThat(destination.notices.listConfirmedRounds('k')).hasSize(1);
        }
    }

    private static PartitionState createState() {
        return new PartitionState(Inputs.SCHEMA, 0, 1, 1, null);
    }
}
