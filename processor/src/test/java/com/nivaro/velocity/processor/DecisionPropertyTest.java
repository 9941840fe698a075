package com.nivaro.velocity.processor;

import static com.nivaro.velocity.protocol.frame.FrameType.APPEND;
import static com.nivaro.velocity.protocol.frame.FrameType.DECIDE;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.LimitModel.Charge;
import com.nivaro.velocity.processor.LimitModel.Expectation;
import com.nivaro.velocity.processor.LimitModel.Request;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/**
 * Compares decisions of every target with {@link LimitModel}. Several entries are in flight at once, the replicas take
 * checkpoints and restart at different times, and ownership changes.
 */
class DecisionPropertyTest {
    private static final Requests REQUESTS = new Requests(LimitModel.SCHEMA, 0);
    private static final StreamDefinition STREAM = REQUESTS.getStream();
    private static final List<String> CARDS = List.of("card-1", "card-2");
    private static final List<String> MERCHANTS = List.of("merchant-1", "merchant-2");

    /** An entry that is proposed but not applied, with a {@link Charge} or a {@link Request} for each command. */
    private record Proposal(
            ByteWriter entry, long time, List<Object> writes, Set<String> latches, Set<String> exclusiveLatches) {}

    private final Deque<Proposal> proposals = new ArrayDeque<>();
    private final List<TestReplica> replicas = new ArrayList<>();
    private final List<Object> sentWrites = new ArrayList<>();
    private LimitModel model = new LimitModel();
    private SplittableRandom random = new SplittableRandom(0);
    private long now;

    @Property(seed = "7", tries = 40)
    void matchesTheModelOnEveryReplica(@ForAll long seed) {
        random = new SplittableRandom(seed);
        model = new LimitModel();
        now = 1_700_000_000_000L;
        sentWrites.clear();
        proposals.clear();
        replicas.clear();
        try (var first = new TestReplica(LimitModel.SCHEMA, 0, 1, 1);
                var second = new TestReplica(LimitModel.SCHEMA, 0, 1, 2)) {
            replicas.addAll(List.of(first, second));
            for (int step = 0; step < 200; step++) {
                runStep();
            }
            applyAllProposals();
            checkReads();
        }
    }

    private void runStep() {
        int choice = random.nextInt(100);
        if (choice < 40) {
            proposeEntry();
        } else if (choice < 75 && !proposals.isEmpty()) {
            applyProposal();
        } else if (choice < 90) {
            pickElement(replicas).advanceCheckpoint();
        } else if (choice < 94) {
            replicas.getLast().restartReplica(random.nextLong());
        } else if (choice < 97) {
            // A failover commits some of the proposals and loses the rest.
            for (int count = random.nextInt(proposals.size() + 1); count > 0; count--) {
                applyProposal();
            }
            proposals.clear();
            Collections.reverse(replicas);
        } else {
            applyAllProposals();
            checkReads();
        }
    }

    private void proposeEntry() {
        now += random.nextInt(3) == 0 ? 0 : random.nextInt(80);
        Proposal proposal =
                new Proposal(TestReplica.beginEntry(now), now, new ArrayList<>(), new HashSet<>(), new HashSet<>());
        proposals.add(proposal);
        TestReplica owner = replicas.getFirst();
        for (int count = random.nextInt(8); count > 0; count--) {
            Object write = createWrite();
            PreparedWrite prepared = owner.getState()
                    .prepareWrite(write instanceof Charge ? APPEND : DECIDE, new ByteReader(encodeWrite(write)));
            byte[][] keys = prepared.getRecordKeys();
            List<String> latches =
                    Arrays.stream(keys).map(HexFormat.of()::formatHex).toList();
            List<String> exclusive = latches.subList(0, keys.length - prepared.getSnapshotCount());
            if (proposals.stream()
                    .allMatch(other -> Collections.disjoint(other.latches(), exclusive)
                            && Collections.disjoint(other.exclusiveLatches(), latches))) {
                proposal.latches().addAll(latches);
                proposal.exclusiveLatches().addAll(exclusive);
                proposal.writes().add(write);
                sentWrites.add(write);
                owner.writeCommand(prepared, now, proposal.entry());
            }
        }
    }

    private Object createWrite() {
        String card = pickElement(CARDS);
        String id = "event-" + random.nextInt(40);
        long amount = random.nextInt(60);
        String idempotencyKey = "key-" + random.nextInt(1000);
        long time = now + (random.nextInt(3) == 0 ? random.nextInt(-1100, 50) : 0);
        return switch (random.nextInt(sentWrites.isEmpty() ? 8 : 10)) {
            case 0, 1, 2, 3, 4 ->
                new Charge(
                        id, card, pickElement(MERCHANTS), time, amount, pickElement(List.of("", "authorize", "debit")));
            case 5 -> new Request(idempotencyKey, "configure", card, null, amount);
            case 6, 7 -> new Request(idempotencyKey, pickElement(List.of("refund", "decline")), card, id, amount / 3);
            default -> pickElement(sentWrites);
        };
    }

    private static byte[] encodeWrite(Object write) {
        if (write
                instanceof Request(String idempotencyKey, String decision, String card, String eventId, long amount)) {
            return REQUESTS.encodeDecision(decision, idempotencyKey, card, eventId, Map.of("amount", amount));
        }
        Charge charge = (Charge) write;
        Map<String, Object> fields = Map.of("merchant", charge.merchant(), "amount", charge.amount());
        return charge.decision().isEmpty()
                ? REQUESTS.encodeAppend(charge.id(), charge.card(), charge.time(), fields)
                : REQUESTS.encodeGuardedAppend(
                        charge.id(), charge.card(), charge.time(), fields, charge.decision(), Map.of());
    }

    private void applyAllProposals() {
        while (!proposals.isEmpty()) {
            applyProposal();
        }
    }

    private void applyProposal() {
        Proposal proposal = proposals.remove();
        List<TestReplica.Result> results = applyEverywhere(proposal.entry());
        assertThat(results).hasSameSizeAs(proposal.writes());
        for (int index = 0; index < results.size(); index++) {
            checkResult(proposal.writes().get(index), results.get(index), proposal.time());
        }
    }

    private List<TestReplica.Result> applyEverywhere(ByteWriter entry) {
        replicas.getLast().applyEntry(entry, null);
        return replicas.getFirst().applyAsOwner(entry);
    }

    private void checkResult(Object write, TestReplica.Result result, long time) {
        Expectation expected = write instanceof Charge charge
                ? model.applyCharge(charge, time)
                : model.applyRequest((Request) write, time);
        VelocityException refusal = result.refusal();
        assertThat(refusal == null ? null : refusal.getCode()).as("%s", write).isEqualTo(expected.error());
        if (refusal != null) {
            return;
        }
        ByteReader answer = result.openAnswer();
        LimitModel.Outcome expectedOutcome = expected.outcome();
        if (expectedOutcome != null) {
            assertThat(answer.readBoolean()).isEqualTo(expected.isRepeated());
            Answers.Outcome outcome = Answers.readOutcome(answer, STREAM);
            assertThat(outcome.reason()).as("%s", write).isEqualTo(expectedOutcome.reason());
            assertThat(outcome.fields()).isEqualTo(expectedOutcome.fields());
            assertThat(outcome.state()).isEqualTo(expectedOutcome.state());
        }
        if (write instanceof Charge charge) {
            Answers.Append append = Answers.readAppend(answer);
            assertThat(append.original() != null).isEqualTo(expected.isRepeated());
            assertThat(append.aggregates()).isEqualTo(model.computeTotals(charge.card(), time));
        }
    }

    private void checkReads() {
        PartitionState owner = replicas.getFirst().getState();
        ByteWriter batch = new ByteWriter();
        owner.writeDeltaBatch(0, owner.getDeliveredSequence(0), Integer.MAX_VALUE, batch);
        ByteWriter entry = TestReplica.beginEntry(now);
        owner.writeDeliverCommand(new ByteReader(batch.toByteArray()), entry);
        applyEverywhere(entry);
        for (int round = 0; round < 2; round++) {
            entry = TestReplica.beginEntry(now);
            owner.writeDigestCommand(entry);
            applyEverywhere(entry);
        }
        for (TestReplica replica : replicas) {
            MERCHANTS.forEach(merchant -> checkTotals(replica, 1, merchant));
            for (String card : CARDS) {
                checkTotals(replica, 0, card);
                ByteReader state = replica.executeRead(FrameType.READ_STATE, REQUESTS.encodeStateRead(card), now);
                assertThat(Answers.readFields(state, STREAM.stateFields())).isEqualTo(model.getState(card));
            }
            int skipCount = Math.max(0, model.getFeedLength() - 100);
            ByteWriter feedRead = new ByteWriter()
                    .writeBytes(REQUESTS.encodeFeedRead(skipCount, 101))
                    .writeByte(RequestFlags.FEED_REPORTS_EXPIRY);
            assertThat(replica.executeRead(FrameType.READ_OUTCOME_FEED, feedRead.toByteArray(), now)
                            .readList(page -> Answers.readOutcome(page, STREAM).reason()))
                    .isEqualTo(model.listFeedReasons(skipCount, now));
        }
    }

    private void checkTotals(TestReplica replica, int keyIndex, String key) {
        byte[] read = REQUESTS.encodeAggregatesRead(keyIndex, key, false);
        assertThat(Answers.readAggregates(replica.executeRead(FrameType.READ_AGGREGATES, read, now)))
                .as(key)
                .isEqualTo(model.computeTotals(key, now));
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
