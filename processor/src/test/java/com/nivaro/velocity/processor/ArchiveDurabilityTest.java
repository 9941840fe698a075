package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.ArchiveReport;
import com.nivaro.velocity.protocol.frame.ArchiveReport.Action;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Decisions with {@code durability: archive} in one partition. */
final class ArchiveDurabilityTest {
    private static final long TIME = 1_000_000;
    private static final long ARCHIVE_ID = 7;
    private static final long MAX_LAG_MILLIS = 5000;
    private static final String TEMPLATE = """
            streams:
              charges:
                fields: {card: string}
                primary_key: card
                state: {paid: {type: int, default: 0}, blocked: {type: bool, default: false}}
                aggregates: {card: {total: {function: count, window: 5m}}}
                decisions:
                  pay: {target: key, durability: %s, require: [{condition: 'state.paid == 0', reason: paid}], update: {paid: '1'}}
                  check: {target: key, durability: archive, require: [{condition: '!state.blocked', reason: blocked}]}
                  limit: {target: key, durability: archive, require: [{condition: 'aggregates.total < 9', reason: high}]}
                  block: {target: key, durability: %s, update: {blocked: 'true'}}
            """;
    private static final Schema FIRST = Schema.parse(TEMPLATE.formatted("archive", "zones"), "s.yaml");
    private static final Requests REQUESTS = new Requests(FIRST, 0);

    private final TestReplica replica = new TestReplica(FIRST, 0, 1, 1);

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void holdsTheAnswerTheRetryTheLookupAndTheFeedUntilACutHasTheOutcome() {
        claimArchive(false);
        decide("block", "before");
        long earlierOffset = replica.getState().getOffset();
        List<TestReplica.Result> first = decide("pay", "k");
        long offset = replica.getState().getOffset();
        assertThat(decide("block", "after")).hasSize(1);
        List<TestReplica.Result> retry = decide("pay", "k");
        reportCut(earlierOffset);
        assertThat(List.of(first, retry)).allMatch(List::isEmpty);

        reportCut(offset);
        assertThat(Answers.readDecision(first.getFirst().openAnswer(), REQUESTS.getStream())
                        .replayed())
                .isFalse();
        assertThat(Answers.readDecision(retry.getFirst().openAnswer(), REQUESTS.getStream())
                        .replayed())
                .isTrue();

        decide("pay", "declined");
        replica.takeCheckpoint();
        replica.restartReplica(2);
        assertThat(countFeedOutcomes()).isEqualTo(3);
        assertThat(findOutcome("k")).isTrue();
        assertThatThrownBy(() -> findOutcome("declined"))
                .hasFieldOrPropertyWithValue("code", ErrorCode.POSITION_NOT_REACHED);
        reportCut(replica.getState().getOffset());
        assertThat(countFeedOutcomes()).isEqualTo(4);
        assertThat(findOutcome("declined")).isTrue();
    }

    @Test
    void refusesWithoutAnArchiveOrFarBehindItAndEndsAHeldRequest() {
        assertRefused("pay", TIME, ErrorCode.ARCHIVE_UNAVAILABLE);
        claimArchive(false);
        List<TestReplica.Result> held = decide("pay", "k");
        assertRefused("pay", TIME + MAX_LAG_MILLIS + 1, ErrorCode.ARCHIVE_UNAVAILABLE);

        replica.getState().getHeldAnswers().expireAnswers(TIME + 60_000);
        assertThat(held.getFirst().refusal()).hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN);
    }

    @Test
    void takesNoReportOfAnotherArchive() {
        claimArchive(false);
        List<TestReplica.Result> held = decide("pay", "k");
        for (Action action : Action.values()) {
            assertThatThrownBy(() -> sendReport(
                            new ArchiveReport(action, ARCHIVE_ID + 1, 1, Long.MAX_VALUE >> 2, TIME, 1, false)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.IDENTITY_CONFLICT);
        }
        sendReport(ArchiveReport.createEnd(ARCHIVE_ID));
        assertThat(held).isEmpty();
    }

    @Test
    void usesAWeakerSchemaOnlyOnceTheArchiveHoldsIt() {
        claimArchive(false);
        long earlierOffset = replica.getState().getOffset();
        changeSchema("zones", "zones");
        changeSchema("zones", "zones");
        replica.takeCheckpoint();
        replica.restartReplica(2);
        reportCut(earlierOffset);
        assertRefused("pay", TIME, ErrorCode.ARCHIVE_UNAVAILABLE);
        assertThat(decide("block", "unaffected").getFirst().refusal()).isNull();

        reportCut(replica.getState().getOffset());
        assertThat(decide("pay", "k").getFirst().refusal()).isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "pay: {target: key, durability: archive, require: [{condition: '!state.blocked', reason: blocked}]}",
                "pay: {target: key, require: [{condition: '!state.blocked', reason: blocked}]}",
                "pay: {target: key, durability: archive, require: [{condition: 'aggregates.total < 9', reason: high}]}",
                "pay_again: {target: key}"
            })
    void holdsWhatAFormerlyProtectedDecisionComesToDependOnUntilTheArchiveHasThatSchema(String declaration) {
        claimArchive(false);
        applySchema(TEMPLATE.formatted("archive", "zones").replaceFirst("pay: .*", declaration));
        replica.takeCheckpoint();
        replica.restartReplica(2);
        assertRefused("block", TIME, ErrorCode.ARCHIVE_UNAVAILABLE);

        reportCut(replica.getState().getOffset());
        assertThat(decide("block", "k").getFirst().refusal()).isNull();
    }

    @Test
    void resumesOnlyDecisionsWhoseInputsWereArchivedThroughout() {
        claimArchive(false);
        markRestored(3);
        claimArchive(false);
        assertRefused("pay", TIME, ErrorCode.RESTORE_NOT_ACCEPTED);

        claimArchive(true);
        changeSchema("archive", "archive");
        replica.takeCheckpoint();
        replica.restartReplica(2);
        assertThat(decide("pay", "k")).isEmpty();
        for (String decision : List.of("check", "limit", "block")) {
            assertRefused(decision, TIME, ErrorCode.RESTORE_NOT_ACCEPTED);
        }
    }

    @Test
    void resumesNothingWithoutAFenceOrAfterAnEarlierLoss() {
        claimArchive(false);
        markRestored(0);
        claimArchive(true);
        assertRefused("pay", TIME, ErrorCode.RESTORE_NOT_ACCEPTED);

        markRestored(3);
        claimArchive(true);
        assertRefused("pay", TIME, ErrorCode.RESTORE_NOT_ACCEPTED);
    }

    @Test
    void refusesAnArchivedGuard() {
        assertThatThrownBy(() -> Schema.parse(
                        TEMPLATE.formatted("archive", "zones").replace("check: {target: key", "check: {target: append"),
                        "s.yaml"))
                .hasMessageContaining("no append waits for the archive");
        assertThatThrownBy(() -> Schema.parse(TEMPLATE.formatted("disk", "zones"), "s.yaml"))
                .hasMessageContaining("expected zones or archive");
    }

    private void claimArchive(boolean resumesDecisions) {
        sendReport(new ArchiveReport(Action.CLAIM, ARCHIVE_ID, 1, 0, 0, MAX_LAG_MILLIS, resumesDecisions));
    }

    private void reportCut(long offset) {
        sendReport(new ArchiveReport(Action.ADVANCE, ARCHIVE_ID, 1, offset, TIME, MAX_LAG_MILLIS, false));
    }

    private void sendReport(ArchiveReport report) {
        replica.executeWrite(
                FrameType.REPORT_ARCHIVE, report.write(new ByteWriter()).toByteArray(), TIME);
    }

    private void markRestored(long fenceSequence) {
        new BackupEntries.Replay(replica.getState(), 0)
                .markRestored(UUID.randomUUID(), TIME, ARCHIVE_ID, fenceSequence);
    }

    private void changeSchema(Object... durabilities) {
        applySchema(TEMPLATE.formatted(durabilities));
    }

    private void applySchema(String text) {
        replica.applySchema(replica.getState().getSchema().resolveSuccessor(new SchemaSource(text, false)), TIME);
    }

    /** The list gets the answer whenever that is written. */
    private List<TestReplica.Result> decide(String decision, String idempotencyKey) {
        byte[] body = REQUESTS.encodeDecision(decision, idempotencyKey, "c", null, Map.of());
        ByteWriter entry = TestReplica.beginEntry(TIME);
        replica.writeCommand(replica.getState().prepareWrite(FrameType.DECIDE, new ByteReader(body)), TIME, entry);
        return replica.applyAsOwner(entry);
    }

    private void assertRefused(String decision, long time, ErrorCode expectedCode) {
        byte[] body = REQUESTS.encodeDecision(decision, "refused", "c", null, Map.of());
        for (FrameType type : List.of(FrameType.BIND, FrameType.DECIDE)) {
            assertThatThrownBy(() -> replica.executeWrite(type, body, time))
                    .hasFieldOrPropertyWithValue("code", expectedCode);
        }
    }

    private int countFeedOutcomes() {
        return replica.executeRead(FrameType.READ_OUTCOME_FEED, REQUESTS.encodeFeedRead(0, 10), TIME)
                .readVarInt();
    }

    private boolean findOutcome(String idempotencyKey) {
        return replica.executeRead(FrameType.READ_OUTCOME, Requests.encodeText(idempotencyKey), TIME)
                .readBoolean();
    }
}
