package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.processor.history.HistoryQuery;
import com.nivaro.velocity.processor.request.HistoryRead;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.ArchiveReport;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.HistoryPage;
import com.nivaro.velocity.protocol.frame.HistoryRequestBody;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A page of an export shows only what the other reads show. */
final class HistoryPageTest {
    private static final long TIME = 1_800_000_000_000L;
    private static final long RETENTION_MILLIS = 86_400_000;
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              charges:
                retention: 1d
                fields: {card: string}
                primary_key: card
                aggregates: {card: {total: {function: count, window: 5m}}}
                state: {paid: {type: int, default: 0}, blocked: {type: bool, default: false}}
                decisions:
                  pay: {target: key, durability: archive, update: {paid: '1'}}
                  block: {target: key, update: {blocked: 'true'}}
            """, "s.yaml");
    private static final Requests REQUESTS = new Requests(SCHEMA, 0);

    /** The history before the first checkpoint. */
    private static final class EmptyHistory implements StoredHistory {
        @Override
        public List<byte[]> readRecords(List<byte[]> keys) {
            throw new AssertionError("a page looks up no record");
        }

        @Override
        public void scanEvents(RecordScan scan) {}

        @Override
        public long scanKeyEvents(KeyRange range, BiPredicate<byte[], byte[]> visitor) {
            throw new AssertionError("a page lists no key");
        }

        @Override
        public boolean scanOutcomes(BlockPosition start, OutcomeVisitor visitor) {
            return true;
        }
    }

    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void hasAnArchivedDecisionOnlyOnceTheArchiveHoldsIt() throws IOException {
        reportArchive(ArchiveReport.Action.CLAIM, 0);
        long payOffset = decide("pay");
        long blockOffset = decide("block");
        assertThat(listOffsets()).containsExactly(blockOffset);

        reportArchive(ArchiveReport.Action.ADVANCE, payOffset);
        assertThat(listOffsets()).containsExactly(payOffset, blockOffset);
    }

    @Test
    void reportsAnEventThatHasExpiredSinceItsLogTime() throws IOException {
        long eventTime = TIME - RETENTION_MILLIS + 1000;
        replica.executeWrite(FrameType.APPEND, REQUESTS.encodeAppend("e", "c", eventTime, Map.of()), TIME);

        try (HistoryQuery query = runQuery()) {
            assertThat(query.hasExpiredEvent(TIME + 999)).isFalse();
            assertThat(query.hasExpiredEvent(TIME + 1000)).isTrue();
        }
    }

    private long decide(String decision) {
        byte[] body = REQUESTS.encodeDecision(decision, decision, "c", null, Map.of());
        ByteWriter entry = TestReplica.beginEntry(TIME);
        replica.writeCommand(replica.getState().prepareWrite(FrameType.DECIDE, new ByteReader(body)), TIME, entry);
        replica.applyAsOwner(entry);
        return replica.getState().getOffset();
    }

    private void reportArchive(ArchiveReport.Action action, long offset) {
        var report = new ArchiveReport(action, 7, 1, offset, TIME, 5000, false);
        replica.executeWrite(
                FrameType.REPORT_ARCHIVE, report.write(new ByteWriter()).toByteArray(), TIME);
    }

    private HistoryQuery runQuery() throws IOException {
        var request = new HistoryRequestBody(0, 0, Integer.MAX_VALUE, 0, Long.MAX_VALUE, 1 << 20, new byte[0]);
        var body = new ByteReader(request.write(new ByteWriter()).toByteArray());
        HistoryQuery query = ((HistoryRead) replica.getState().prepareRead(FrameType.READ_HISTORY, body)).beginQuery();
        query.runQuery(new EmptyHistory());
        return query;
    }

    private List<Long> listOffsets() throws IOException {
        try (HistoryQuery query = runQuery()) {
            var records = new ByteReader(
                    HistoryPage.read(new ByteReader(query.findAnswer().toByteArray()))
                            .records());
            List<Long> offsets = new ArrayList<>();
            while (records.hasRemaining()) {
                offsets.add(records.readFrame(new ByteReader()).readVarLong());
            }
            return offsets;
        }
    }
}
