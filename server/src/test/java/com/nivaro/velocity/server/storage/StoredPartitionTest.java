package com.nivaro.velocity.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.ReplicaFlag;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import com.nivaro.velocity.storage.checkpoint.PartitionStore;
import com.nivaro.velocity.storage.checkpoint.ReceiveOptions;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StoredPartitionTest {
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              charges:
                fields: {card: string}
                primary_key: card
                aggregates:
                  card:
                    count_5m: {function: count, window: 5m}
            """, "s.yaml");

    @Test
    void leavesNoExpiryForTheFirstRequestAfterARestoreAndChangesNoAnswer(@TempDir Path directory) throws IOException {
        long logTime = System.currentTimeMillis() - Duration.ofMinutes(6).toMillis();
        try (var storage = new CheckpointStorage(directory, CheckpointOptions.createUnpaced(1));
                PartitionState state = new PartitionState(SCHEMA, 0, 1, 1, null)) {
            ByteWriter entry = new ByteWriter().writeLong(logTime);
            for (int index = 0; index < 5000; index++) {
                ByteWriter request = new ByteWriter().writeVarLong(0).writeByte(0);
                PackedText.write(request, "e" + index);
                PackedText.write(request, "card");
                state.prepareWrite(FrameType.APPEND, new ByteReader(request.toByteArray()))
                        .writeCommand(new byte[1][], logTime, entry);
            }
            state.applyEntry(1, entry.toByteArray(), 0, null);
            PartitionStore store = storage.openPartition(0);
            store.writeCheckpoint(new RecoveryPoint(1, 1, new byte[0]), state.beginCheckpoint());

            try (PartitionState restored =
                    new StoredPartition(0, 1, SCHEMA, store).restoreCheckpoint().state()) {
                restored.setReadTime(System.currentTimeMillis());
                assertThat(restored.sweep()).as("more sweeping is due").isFalse();
                assertThat(readTotals(restored, logTime)).isEqualTo(readTotals(state, logTime));
                assertThat(readTotals(restored, logTime + 1)).isEqualTo(readTotals(state, logTime));
            }
        }
    }

    @Test
    void storesTheFlagOfACopyWhenItIsInstalled(@TempDir Path directory) throws Exception {
        CheckpointOptions options = CheckpointOptions.createUnpaced(1);
        try (var source = new CheckpointStorage(directory.resolve("source"), options);
                var target = new CheckpointStorage(directory.resolve("target"), options);
                PartitionState state = new PartitionState(SCHEMA, 0, 1, 1, null)) {
            PartitionStore sourceStore = source.openPartition(0);
            sourceStore.writeCheckpoint(new RecoveryPoint(1, 1, new byte[0]), state.beginCheckpoint());
            PartitionStore targetStore = target.openPartition(0);
            transferCheckpoint(sourceStore, targetStore);

            new StoredPartition(0, 1, SCHEMA, targetStore)
                    .installReceivedCheckpoint(1)
                    .state()
                    .close();
        }

        try (var target = new CheckpointStorage(directory.resolve("target"), options)) {
            assertThat(target.openPartition(0).getFlagFiles().readFlags()).containsExactly(ReplicaFlag.COPIED);
        }
    }

    private static void transferCheckpoint(PartitionStore source, PartitionStore target) throws Exception {
        Pipe requests = Pipe.open();
        Pipe responses = Pipe.open();
        Pacer pacer = new Pacer(Long.MAX_VALUE);
        try (ExecutorService receiver = Executors.newSingleThreadExecutor();
                var sourceInput = Channels.newInputStream(requests.source());
                var sourceOutput = Channels.newOutputStream(responses.sink())) {
            Future<Boolean> isReceived = receiver.submit(() -> {
                try (var input = Channels.newInputStream(responses.source());
                        var output = Channels.newOutputStream(requests.sink())) {
                    return target.getTransfers()
                            .receiveCheckpoint(input, output, ReceiveOptions.createForFiles(1), pacer);
                }
            });
            source.getTransfers().sendCheckpoint(sourceInput, sourceOutput, pacer);
            assertThat(isReceived.get()).isTrue();
        }
    }

    private static byte[] readTotals(PartitionState state, long asOf) {
        ByteWriter request = new ByteWriter().writeVarLong(0).writeVarLong(0).writeByte(0);
        PackedText.write(request, "card");
        ByteWriter answer = new ByteWriter();
        state.prepareRead(FrameType.READ_AGGREGATES, new ByteReader(request.toByteArray()))
                .writeAnswer(new byte[0][], asOf, answer);
        return answer.toByteArray();
    }
}
