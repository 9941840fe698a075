package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.request.PreparedRead;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.PartitionLineage;
import com.nivaro.velocity.protocol.Timeline;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A page has the number of outcomes that each timeline has inherited, from which a cursor finds where to resume. */
class ForkedFeedTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              charges:
                fields: {card: string}
                primary_key: card
                decisions: {touch: {target: key, require: [{condition: "true", reason: never}]}}
            """, "s.yaml");

    private final Requests requests = new Requests(SCHEMA, 0);
    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);
    private int decisionCount;

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void servesACountBeyondTheKeptOutcomesWithTheTimelines() {
        addOutcomes(2);
        acceptDataLoss();
        addOutcomes(3);

        assertThat(countOutcomes(requests.encodeFeedRead(2, 10))).isEqualTo(3);
        assertThat(countOutcomes(requests.encodeFeedRead(3, 10))).isEqualTo(2);
        assertThat(readLastTimeline()).isEqualTo(new Timeline(new UUID(1, 2), 2));
        ByteWriter resolving = new ByteWriter().writeBytes(requests.encodeFeedRead(3, 10));
        assertThat(countOutcomes(resolving.writeBoolean(true).toByteArray())).isEqualTo(2);
    }

    @Test
    void reportsALossThatIsAppliedWhileTheReadWaits() {
        addOutcomes(2);
        PreparedRead read = replica.getState()
                .prepareRead(FrameType.READ_OUTCOME_FEED, new ByteReader(requests.encodeFeedRead(3, 1)));
        acceptDataLoss();
        addOutcomes(3);

        ByteWriter answer = new ByteWriter();
        read.writeAnswer(new byte[][] {replica.getState().findRecentRecord(read.getRecordKeys()[0])}, NOW, answer);
        assertThat(readLastTimeline(new ByteReader(answer.toByteArray()))).isEqualTo(new Timeline(new UUID(1, 2), 2));
    }

    @Test
    void servesEveryCountAfterARestore() {
        acceptDataLoss();
        ByteWriter entry = TestReplica.beginEntry(NOW);
        PartitionLineage.writeForkCommand(CommandType.FORK_CLUSTER, new UUID(3, 4), 0, entry);
        replica.applyEntry(entry, null);
        addOutcomes(3);
        assertThat(countOutcomes(requests.encodeFeedRead(1, 10))).isEqualTo(2);
    }

    @Test
    void inheritsOnlyTheCommittedOutcomesOfAStepDownThatIsInACheckpoint() {
        addOutcomes(2);
        ByteWriter stepDown = TestReplica.beginEntry(NOW);
        replica.getState().writeStepDownCommand(stepDown);
        addOutcomes(3);
        replica.applyEntry(stepDown, null);
        replica.takeCheckpoint();
        replica.restartReplica(2);
        acceptDataLoss();

        assertThat(countOutcomes(requests.encodeFeedRead(2, 10))).isEqualTo(3);
        assertThat(readLastTimeline()).isEqualTo(new Timeline(new UUID(1, 2), 2));
    }

    private void addOutcomes(int count) {
        for (int index = 0; index < count; index++) {
            byte[] body = requests.encodeDecision("touch", "k" + decisionCount++, "c", null, Map.of());
            replica.executeWrite(FrameType.DECIDE, body, NOW);
        }
    }

    private void acceptDataLoss() {
        ByteWriter entry = TestReplica.beginEntry(NOW);
        PartitionLineage.writeForkCommand(
                CommandType.FORK, new UUID(1, 2), replica.getState().getOffset(), entry);
        replica.applyEntry(entry, null);
    }

    private Timeline readLastTimeline() {
        return readLastTimeline(replica.executeRead(FrameType.READ_OUTCOME_FEED, requests.encodeFeedRead(3, 10), NOW));
    }

    private Timeline readLastTimeline(ByteReader page) {
        page.readList(outcome -> Answers.readOutcome(outcome, requests.getStream()));
        return Timeline.readList(page, new UUID(1, 1)).getLast();
    }

    private int countOutcomes(byte[] request) {
        return replica.executeRead(FrameType.READ_OUTCOME_FEED, request, NOW).readCount();
    }
}
