package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.apply.EventReplay;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores windows from the segments, whose scan passes columns unless a filter reads a text. */
class WindowReplayTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final int CARD_COUNT = 20;
    private static final String TEMPLATE = """
            streams:
              charges:
                fields: {card: string, merchant: string, amount: int, tip: {type: int, default: 7}}
                mutable_fields: {declined: {type: bool, default: false}}
                primary_key: card
                aggregates:
                  card:
                    spend: {function: sum, field: amount, window: 5m}
                    tips: {function: sum, field: tip, window: 5m}
                    selected: {function: count, window: 5m, where: "FILTER"}
                decisions:
                  authorize:
                    target: append
                    require: [{condition: "event.amount % 3 != 0", reason: refused}]
                    on_decline: {declined: "true"}
                  screen:
                    target: append
                    require: [{condition: "event.amount % 5 != 0", reason: refused}]
            """;

    @ParameterizedTest
    @ValueSource(strings = {"event.declined", "event.merchant == 'm1'", "event.id.endsWith('1')"})
    void restoresTheTotalsOfPlainAndGuardedEvents(String filter, @TempDir Path directory) throws IOException {
        Schema schema = Schema.parse(TEMPLATE.replace("FILTER", filter), "s.yaml");
        try (StoreFixture fixture = new StoreFixture(directory, 0);
                PartitionState state = new PartitionState(schema, 0, 1, 1, null)) {
            ByteWriter entry = new ByteWriter().writeLong(NOW);
            for (int index = 0; index < 2000; index++) {
                boolean isGuarded = index % 7 < 3;
                ByteWriter request = new ByteWriter()
                        .writeVarLong(0)
                        .writeByte(RequestFlags.HAS_TIME | (isGuarded ? RequestFlags.HAS_DECISION : 0));
                PackedText.write(request, "e" + index);
                PackedText.write(request, "c" + index % CARD_COUNT);
                // A quarter of the events are older than the window.
                request.writeVarLong(NOW - index * 7919L % 400_000);
                if (isGuarded) {
                    request.writeVarLong(index % 2).writeSizedBytes(new byte[0]);
                }
                PackedText.write(request.writeVarLong(3), "m" + index % 11);
                request.writeVarLong(4).writeSignedVarLong(index);
                if (index % 13 < 5) {
                    request.writeVarLong(6).writeSignedVarLong(index / 100 - 5);
                }
                state.prepareWrite(FrameType.APPEND, new ByteReader(request.toByteArray()))
                        .writeCommand(new byte[1][], NOW, entry);
            }
            state.applyEntry(1, entry.toByteArray(), 0, null);
            CheckpointCut cut = state.beginCheckpoint();
            assertThat(cut.windowChunks()).isEmpty();
            fixture.store.writeCheckpoint(new RecoveryPoint(1, 1, new byte[0]), cut);
            fixture.reopenStore();

            try (PartitionState restored = new PartitionState(schema, 0, 1, 2, cut.encodeMetadata())) {
                for (EventReplay replay : restored.listEventReplays()) {
                    fixture.store.scanRecords(replay);
                    replay.completeReplay();
                }
                for (int card = 0; card < CARD_COUNT; card++) {
                    assertThat(readTotals(restored, card)).isEqualTo(readTotals(state, card));
                }
            }
        }
    }

    private static byte[] readTotals(PartitionState state, int card) {
        ByteWriter request = new ByteWriter().writeVarLong(0).writeVarLong(0).writeByte(0);
        PackedText.write(request, "c" + card);
        ByteWriter answer = new ByteWriter();
        state.prepareRead(FrameType.READ_AGGREGATES, new ByteReader(request.toByteArray()))
                .writeAnswer(new byte[0][], NOW, answer);
        return answer.toByteArray();
    }
}
