package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.AggregateModel.Filter;
import com.nivaro.velocity.processor.AggregateModel.Window;
import com.nivaro.velocity.processor.change.HeapEstimate;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One run of {@link SchemaLimitsPropertyTest}. Even keys are local, and odd ones are secondary. */
final class SchemaLimitsScenario {
    private static final int MAX_KEY_COUNT = 120;
    private static final int AGGREGATE_COUNT = 64;
    private static final int NUMBER_FIELD_COUNT = 42;
    private static final long MINUTE = 60_000;
    private static final String CARD = "c".repeat(Limits.MAX_KEY_BYTES);
    private static final Filter NO_FILTER = new Filter("", _ -> true);

    /** A restart has three states at once, as a node with three partitions has. */
    private static final ClusterLayout LAYOUT = new ClusterLayout(
            new UUID(1, 2),
            3,
            IntStream.rangeClosed(1, 3)
                    .mapToObj(id -> new NodeAddress(id, "zone" + id, "host", id))
                    .toList());

    private final Random random;
    private final RandomAggregates choices;
    private final List<Map<String, Object>> events = new ArrayList<>();
    private final TestReplica replica;

    /** By key index less 1, and by name. */
    private List<Map<String, AggregateModel>> models;

    private long clock = 1_800_000_000_000L;

    private SchemaLimitsScenario(long seed) {
        random = new Random(seed);
        choices = new RandomAggregates(random);
        models = List.of(drawSums(), drawSums(), drawMixture(), drawMixture());
        replica = new TestReplica(Schema.parse(formatSchema(models), "limits.yaml"), 0, 1, seed);
        replica.activateThirdLevel(clock);
    }

    public static void main(String[] arguments) {
        new SchemaLimitsScenario(Long.parseLong(arguments[0])).runScenario();
    }

    private void runScenario() {
        fillAndExpireRecords();
        int refusalCount = 0;
        int keyCount = MAX_KEY_COUNT;
        for (int round = 0; round < 8; round++) {
            // The first rounds fill the heap to its limit, and the others replace those aggregates with random ones.
            while (!tryChangeSchema(drawModels(keyCount, round < 5))) {
                refusalCount++;
                keyCount = keyCount * 3 / 4;
            }
            for (int count = 0; count < 3; count++) {
                appendExtremeEvent();
            }
            if (random.nextBoolean()) {
                replica.advanceCheckpoint();
            }
            if (round % 3 == 2) {
                replica.restartReplica(random.nextLong());
                checkKeys();
            }
            clock += random.nextLong(200 * MINUTE);
        }
        replica.restartReplica(random.nextLong());
        assertThat(checkKeys()).as("complete values").isPositive();
        assertThat(refusalCount).as("refused schemas").isPositive();
    }

    /** The totals of the oldest rows are far from those of the others, whose cells therefore widen when they expire. */
    private void fillAndExpireRecords() {
        int eventCount = random.nextInt(1000, 1025);
        int expiredCount = random.nextInt(130, 140);
        for (int index = 0; index < eventCount; index++) {
            long amount = index == 0 ? -100 : index == expiredCount ? 200 : 1 - 2 * (index % 2);
            long time = clock - 59 * MINUTE + 10L * index + (index < expiredCount ? 0 : 10 * MINUTE);
            appendEvent(time, () -> amount, "text" + index, 4);
        }
        checkKeys();
        clock += 5 * MINUTE;
        replica.applyEntry(TestReplica.beginEntry(clock), null);
        replica.getState().requestWindowSnapshot();
        while (replica.getState().sweep()) {}
        replica.takeCheckpoint();
        replica.restartReplica(random.nextLong());
        assertThat(checkKeys()).as("complete values").isGreaterThan(2 * AGGREGATE_COUNT);
    }

    private List<Map<String, AggregateModel>> drawModels(int keyCount, boolean hasOnlyDeviations) {
        return IntStream.range(0, keyCount)
                .mapToObj(key -> key < 4 && random.nextInt(8) > 0
                        ? models.get(key)
                        : hasOnlyDeviations ? drawDeviations() : drawMixture())
                .toList();
    }

    /** New names keep the version from being pending. */
    private Map<String, AggregateModel> drawAggregates(int count, IntFunction<AggregateModel> drawer) {
        String prefix = "a%s_".formatted(Integer.toHexString(random.nextInt()));
        Map<String, AggregateModel> byName = new LinkedHashMap<>();
        IntStream.range(0, count).forEach(index -> byName.put(prefix + index, drawer.apply(index)));
        return byName;
    }

    private Map<String, AggregateModel> drawSums() {
        return drawAggregates(
                choices.pick(List.of(35, random.nextInt(28, NUMBER_FIELD_COUNT))),
                index -> new AggregateModel("sum", "n" + index, Window.createSliding(60 * MINUTE, 10), NO_FILTER));
    }

    private Map<String, AggregateModel> drawDeviations() {
        long resolutionMillis = random.nextLong(2, MINUTE);
        return drawAggregates(
                AGGREGATE_COUNT,
                index -> new AggregateModel(
                        "stddev", "n0", Window.createSliding((index + 2) * MINUTE, resolutionMillis), NO_FILTER));
    }

    /** Each aggregate can have its own filter, of which a key has at most 64. */
    private Map<String, AggregateModel> drawMixture() {
        return drawAggregates(AGGREGATE_COUNT, index -> {
            String function = choices.pick(
                    List.of("count", "sum", "avg", "stddev", "min", "max", "count_distinct", "first", "last"));
            String number = "n" + random.nextInt(NUMBER_FIELD_COUNT);
            String field = switch (function) {
                case "count" -> "";
                case "count_distinct", "first", "last" -> choices.pick(List.of("text", number));
                default -> number;
            };
            return new AggregateModel(
                    function,
                    field,
                    Window.createSliding(
                            choices.pick(List.of(55 * MINUTE, 3660 * 1440 * MINUTE, random.nextLong(2, 100) * MINUTE)),
                            choices.pick(List.of(1L, 10L, MINUTE))),
                    choices.pick(List.of(
                            NO_FILTER,
                            new Filter(
                                    "event.n1 != " + index, event -> !Objects.equals(event.get("n1"), (long) index)))),
                    choices.pick(List.of(1, 1400, 10_000_000)));
        });
    }

    private boolean tryChangeSchema(List<Map<String, AggregateModel>> nextModels) {
        Schema previous = replica.getState().getSchema();
        Schema next = previous.parseSuccessor(new SchemaSource(formatSchema(nextModels), false), "limits.yaml");
        try {
            HeapEstimate.requireFit(previous, next, LAYOUT, Runtime.getRuntime().maxMemory());
        } catch (VelocityException refusal) {
            assertThat(refusal.getCode()).isEqualTo(ErrorCode.TOO_LARGE);
            return false;
        }
        replica.applySchema(next, clock);
        models = nextModels;
        return true;
    }

    /** Such values move every column to its tree. */
    private void appendExtremeEvent() {
        String text = random.nextInt(10) + "t".repeat(choices.pick(List.of(40, 13_000)));
        appendEvent(
                clock - events.size(),
                () -> choices.pick(List.of(Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong())),
                text,
                models.size());
    }

    private void appendEvent(long time, LongSupplier numbers, String text, int keyCount) {
        Map<String, Object> event = new HashMap<>(Map.of("text", text));
        IntStream.range(0, NUMBER_FIELD_COUNT).forEach(index -> event.put("n" + index, numbers.getAsLong()));
        IntStream.range(0, keyCount).forEach(key -> event.put("k" + key, formatKeyValue(key)));
        byte[] body =
                new Requests(replica.getState().getSchema(), 0).encodeAppend("e" + events.size(), CARD, time, event);
        replica.executeWrite(FrameType.APPEND, body, clock);
        event.put("time", time);
        events.add(event);
    }

    /** Delivers the deltas, which can be of several earlier versions, and returns the number of complete values. */
    private int checkKeys() {
        PartitionState state = replica.getState();
        ByteWriter batch = new ByteWriter();
        while (state.getDeliveredSequence(0) < state.getLastDeltaSequence(0)) {
            batch.clear();
            state.writeDeltaBatch(0, state.getDeliveredSequence(0), Integer.MAX_VALUE, batch);
            ByteWriter entry = TestReplica.beginEntry(clock);
            state.writeDeliverCommand(new ByteReader(batch.toByteArray()), entry);
            long previousSequence = state.getDeliveredSequence(0);
            replica.applyEntry(entry, null);
            assertThat(state.getDeliveredSequence(0)).isGreaterThan(previousSequence);
        }
        return IntStream.range(0, models.size()).map(this::checkKey).sum();
    }

    private int checkKey(int key) {
        ByteWriter query =
                new ByteWriter().writeVarLong(0).writeVarLong(key + 1L).writeByte(0);
        Requests.writeText(key % 2 == 0 ? Requests.writeText(query, CARD) : query, formatKeyValue(key));
        List<Object> values =
                Answers.readAggregates(replica.executeRead(FrameType.READ_AGGREGATES, query.toByteArray(), clock));
        List<String> names = replica.getState()
                .getSchema()
                .getStreams()
                .getFirst()
                .keys()
                .get(key + 1)
                .aggregateNames();
        List<Map<String, Object>> keyEvents =
                events.stream().filter(event -> event.containsKey("k" + key)).toList();
        int completeCount = 0;
        for (int id = 0; id < names.size(); id++) {
            AggregateModel model = models.get(key).get(names.get(id));
            if (model != null && !(values.get(id) instanceof AggregateValues.Incomplete)) {
                assertThat(values.get(id))
                        .as("%s of k%s", model.toYaml(), key)
                        .isEqualTo(model.computeValue(keyEvents, clock));
                completeCount++;
            }
        }
        return completeCount;
    }

    private static String formatKeyValue(int key) {
        return "v".repeat(key < 4 ? Limits.MAX_KEY_BYTES : 1);
    }

    private static String formatSchema(List<Map<String, AggregateModel>> keyModels) {
        return "streams: {charges: {fields: {card: string, text: string, %s, %s}, primary_key: card, local_keys: {%s}, aggregates: {%s}}}"
                .formatted(
                        join(IntStream.range(0, NUMBER_FIELD_COUNT).mapToObj("n%s: int"::formatted)),
                        join(IntStream.range(0, MAX_KEY_COUNT)
                                .mapToObj("k%s: {type: string, optional: true}"::formatted)),
                        join(IntStream.range(0, keyModels.size())
                                .filter(key -> key % 2 == 0)
                                .mapToObj("k%1$s: [card, k%1$s]"::formatted)),
                        join(IntStream.range(0, keyModels.size())
                                .mapToObj(key -> "k%s: {%s}"
                                        .formatted(
                                                key,
                                                join(keyModels.get(key).entrySet().stream()
                                                        .map(entry -> entry.getKey() + ": "
                                                                + entry.getValue()
                                                                        .toYaml()))))));
    }

    private static String join(Stream<String> members) {
        return members.collect(Collectors.joining(", "));
    }
}
