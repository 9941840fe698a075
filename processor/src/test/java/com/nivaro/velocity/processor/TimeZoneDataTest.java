package com.nivaro.velocity.processor;

import static com.nivaro.velocity.protocol.frame.FrameType.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.schema.OutdatedTimeZones;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes the JDK's rules for a zone after a schema was stored, as a JDK update does. */
class TimeZoneDataTest {
    private static final String ZONE = "Test/Updated";
    private static final UpdatableProvider PROVIDER = new UpdatableProvider();

    /** 23:30 at -07:00, and 00:30 of the next day at -06:00. */
    private static final long LOG_TIME = Instant.parse("2027-01-08T06:30:00Z").toEpochMilli();

    private static final String TEXT = """
            streams:
              transactions:
                fields: {card: string, amount: int}
                primary_key: card
                aggregates:
                  card:
                    spend_today: {function: sum, field: amount, window: day, time_zone: Test/Updated}
                    # ADDED
                decisions:
                  authorize:
                    target: append
                    require: [{condition: "aggregates.spend_today + event.amount <= 1000", reason: over_limit}]
            """;

    private static final class UpdatableProvider extends ZoneRulesProvider {
        ZoneOffset offset = ZoneOffset.UTC;

        @Override
        protected Set<String> provideZoneIds() {
            return Set.of(ZONE);
        }

        @Override
        protected @Nullable ZoneRules provideRules(String zoneId, boolean forCaching) {
            return forCaching ? null : offset.getRules();
        }

        @Override
        protected NavigableMap<String, ZoneRules> provideVersions(String zoneId) {
            return new TreeMap<>(Map.of("test", offset.getRules()));
        }
    }

    @BeforeAll
    static void registerZone() {
        ZoneRulesProvider.registerProvider(PROVIDER);
    }

    @BeforeEach
    void resetZone() {
        PROVIDER.offset = ZoneOffset.ofHours(-7);
    }

    @Test
    void decidesByTheStoredRulesOnAnUpdatedJdk() {
        SchemaSource stored = Schema.parse(TEXT, "test.yaml").getSource();
        PROVIDER.offset = ZoneOffset.ofHours(-6);
        Schema schema = Schema.parseHistory(List.of(stored));
        Requests requests = new Requests(schema, 0);
        Map<String, Object> fields = Map.of("amount", 900);
        try (TestReplica replica = new TestReplica(schema, 0, 1, 1)) {
            replica.executeWrite(APPEND, requests.encodeAppend("e1", "c1", LOG_TIME - 3_600_000, fields), LOG_TIME);
            byte[] guarded = requests.encodeGuardedAppend("e2", "c1", null, fields, "authorize", Map.of());
            Answers.GuardedAppend answer =
                    Answers.readGuardedAppend(replica.executeWrite(APPEND, guarded, LOG_TIME), requests.getStream());
            assertThat(answer.decision().outcome().reason()).isEqualTo("over_limit");
        }
    }

    @Test
    void adoptsNewRulesAsAChangedAggregate() {
        Schema first = Schema.parse(TEXT, "test.yaml");
        assertThat(OutdatedTimeZones.listZoneNames(first.getStreams())).isEmpty();
        PROVIDER.offset = ZoneOffset.ofHours(-6);
        assertThat(OutdatedTimeZones.listZoneNames(first.getStreams())).containsExactly(ZONE);
        Schema second = first.parseSuccessor(new SchemaSource(TEXT, false), "test.yaml");
        assertThat(second.isPending()).isTrue();
        assertThat(OutdatedTimeZones.listZoneNames(second.completeSwitch().getStreams()))
                .isEmpty();
    }

    @Test
    void completesAnAddedMonthWindowAtTheStartOfTheNextMonth() {
        Schema first = Schema.parse(TEXT, "test.yaml");
        String nextText = TEXT.replace("# ADDED", "monthly: {function: count, window: month, time_zone: Test/Updated}");
        try (TestReplica replica = new TestReplica(first, 0, 1, 1)) {
            byte[] append = new Requests(first, 0).encodeAppend("e1", "c1", null, Map.of("amount", 1));
            replica.executeWrite(APPEND, append, LOG_TIME);
            replica.applySchema(first.parseSuccessor(new SchemaSource(nextText, false), "test.yaml"), LOG_TIME);
            SchemaProgress progress =
                    SchemaProgress.read(replica.executeRead(FrameType.READ_SCHEMA_PROGRESS, new byte[0], LOG_TIME));
            assertThat(progress.streams().getFirst().incompleteAggregates())
                    .containsExactly(new SchemaProgress.IncompleteAggregate(
                            "card",
                            "monthly",
                            Instant.parse("2027-02-01T07:00:00Z").toEpochMilli()));
        }
    }
}
