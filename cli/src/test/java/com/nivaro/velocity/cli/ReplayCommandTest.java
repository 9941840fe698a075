package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Replays files without a cluster. */
class ReplayCommandTest {
    private static final long START_MILLIS = 1_700_000_000_000L;
    private static final String SCHEMA = """
            streams:
              charges:
                fields:
                  card: {type: string, sensitive: true}
                  merchant: {type: string, optional: true}
                  amount: {type: int, min: 0}
                mutable_fields: {refunded: {type: int, default: 0}}
                primary_key: card
                state: {limit: {type: int, default: 1000}}
                aggregates:
                  card: {spend: {function: sum, field: amount, window: 1h}}
                  merchant:
                    count: {function: count, window: 1h}
                    refunded: {function: sum, field: refunded, window: 1h}
                    last_card: {function: last, field: card, window: 1h}
                decisions:
                  authorize: {target: append, require: [{condition: "aggregates.spend + event.amount <= state.limit", reason: over_limit}]}
                  refund: {target: event, update: {refunded: "event.amount"}}
                  set_limit: {target: key, parameters: {limit: int}, update: {limit: "params.limit"}}
            """;

    @TempDir
    Path directory;

    @Test
    void writesTheValuesBeforeEachEventOfAnImportableFile() throws IOException {
        CommandResult result = replay("--decision authorize --decimals amount=2", "events.csv", """
                id;time;card;merchant;amount
                e1;2023-11-14T10:00:00Z;4111;m;6.00
                e2;2023-11-14T10:00:00Z;4222;m;1.00
                e1;2023-11-14T10:00:00Z;4111;m;6.00
                e3;2023-11-14T10:30:00Z;4111;m;5.00
                e4;2023-11-14T10:40:00Z;4111;;-1.00
                e5;2023-11-14T11:00:00Z;4111;;5.00
                """);

        assertThat(result.exitStatus()).isOne();
        assertThat(result.output())
                .startsWith("4 events (1 declined), 0 decisions, 0 changed outcomes, 1 duplicate, 1 rejected");
        assertThat(readColumns("id", "_reason", "card__spend", "merchant__count"))
                .containsExactly("e1  0 0", "e2  0 1", "e3 over_limit 600 2", "e5  0 ");
        assertThat(readColumns("merchant__last_card").get(2))
                .isEqualTo(readColumns("card").get(1))
                .startsWith("hash:");
    }

    @Test
    void appliesTheDecisionsOfAnExportAndCountsChangedOutcomes() throws IOException {
        String export = """
                {"_kind":"event","id":"e1","time":%1$s,"card":"c","merchant":"m","amount":600,"_decision":"authorize","_outcome":"approved"}
                {"_kind":"decision","id":"e1","card":"c","_log_time":%1$s,"_decision":"refund","_idempotency_key":"r","_outcome":"approved"}
                {"_kind":"decision","card":"c","_log_time":%1$s,"_decision":"set_limit","_idempotency_key":"s","_params__set_limit__limit":650}
                {"_kind":"event","id":"e2","time":%1$s,"card":"c","merchant":"m","amount":100,"_decision":"authorize","_outcome":"approved"}
                """.formatted(START_MILLIS);

        assertThat(replay("--json", "export.jsonl", export)
                        .getJson()
                        .get("changed_count")
                        .asInt())
                .isOne();
        assertThat(readColumns("_outcome", "_recorded_outcome", "merchant__refunded"))
                .containsExactly("approved approved 0", "declined approved 600");
        replay("--recorded-outcomes", "export.jsonl", export).getOutput();
        assertThat(readColumns("_outcome")).containsOnly("approved");
    }

    @Test
    void findsDuplicatesAndEventsThatHaveMovedToDisk() throws IOException {
        var export = new StringBuilder(
                "_kind,id,time,card,merchant,amount,_log_time,_decision,_idempotency_key,_params__set_limit__limit\n");
        String time = Instant.ofEpochMilli(START_MILLIS).toString();
        export.append("decision,,,c0,,,%s,set_limit,s,0\n".formatted(time));
        for (int index = 0; index < 70_000; index++) {
            export.append("event,e%s,%s,c%s,m,1,,,,\n".formatted(index, time, index % 1000));
        }
        export.append(
                "event,e7,%1$s,c7,m,1,,,,\ndecision,e8,,c8,,,%1$s,refund,r,\nevent,last,%1$s,c0,m,1,,authorize,,\n"
                        .formatted(time));
        System.setProperty("velocity.replayRecentBytes", "100000");
        try {
            assertThat(replay("", "export.csv", export.toString()).getOutput()).contains("2 decisions", "1 duplicate");
        } finally {
            System.clearProperty("velocity.replayRecentBytes");
        }

        assertThat(readColumns("_reason", "merchant__count", "merchant__refunded")
                        .getLast())
                .isEqualTo("over_limit 70000 1");
    }

    @Test
    void refusesAFileThatIsNotInTheOrderOfTime() throws IOException {
        String events = "id,time,card,amount\ne1,%s,c,1\ne2,%s,c,2\n".formatted(START_MILLIS, START_MILLIS - 600_000);

        assertThat(replay("", "events.csv", events).getError()).contains("line 3 is 600 s behind", "--max-lateness");
        assertThat(directory.toFile().list()).containsOnly("schema.yaml", "events.csv");
        replay("--max-lateness 10m", "events.csv", events).getOutput();
        assertThat(readColumns("card__spend", "_log_time")).containsExactly("0 " + START_MILLIS, "1 " + START_MILLIS);
    }

    @Test
    void writesASumBeyond64BitsOrNoFile() throws IOException {
        CommandResult result = replay("", "events.csv", """
                id,time,card,amount
                e1,2023-11-14T10:00:00Z,large,9223372036854775807
                e2,2023-11-14T10:00:01Z,large,9223372036854775807
                e3,2023-11-14T10:00:02Z,large,7
                e4,2023-11-14T10:00:03Z,other,1
                e5,2023-11-14T11:00:01Z,large,1
                """);

        assertThat(result.getOutput())
                .startsWith("5 events (0 declined), 0 decisions, 0 changed outcomes, 0 duplicate, 0 rejected");
        assertThat(readColumns("id", "card__spend"))
                .containsExactly("e1 0", "e2 " + Long.MAX_VALUE, "e3 18446744073709551614", "e4 0", "e5 7");
        String arguments = formatArguments("", directory.resolve("events.csv"));
        runCommand(arguments, "--output", directory.resolve("features.csv")).getOutput();
        assertThat(directory.resolve("features.csv")).content().contains(",18446744073709551614,");
        assertThat(runCommand(arguments, "--output", directory.resolve("features.parquet"))
                        .getError())
                .contains("card__spend exceeds the 64 bits of its Parquet column");
        assertThat(directory.resolve("features.parquet")).doesNotExist();
    }

    @Test
    void readsItsOwnParquet() throws IOException {
        String events =
                "id,time,card,merchant,amount,refunded\n007,%1$s,c,m,5,3\ne2,%1$s,c,m,2,\n".formatted(START_MILLIS);
        replay("--mutable-values", "events.csv", events).getOutput();
        assertThat(readColumns("merchant__refunded")).containsExactly("0", "3");
        Path parquet = directory.resolve("features.parquet");
        runCommand(formatArguments("--mutable-values", directory.resolve("events.csv")), "--output", parquet)
                .getOutput();

        runCommand(formatArguments("", parquet), "--output", directory.resolve("features.jsonl"))
                .getOutput();

        assertThat(readColumns("id", "time", "card__spend"))
                .containsExactly("007 " + START_MILLIS + " 0", "e2 " + START_MILLIS + " 5");
    }

    private CommandResult replay(String options, String fileName, String content) throws IOException {
        Files.writeString(directory.resolve("schema.yaml"), SCHEMA);
        Path input = Files.writeString(directory.resolve(fileName), content);
        return runCommand(formatArguments(options, input), "--output", directory.resolve("features.jsonl"));
    }

    private String formatArguments(String options, Path input) {
        return "replay --overwrite --schema %s %s %s"
                .formatted(directory.resolve("schema.yaml"), input, options)
                .strip();
    }

    /** Returns the values of each written row, separated by spaces. */
    private List<String> readColumns(String... names) throws IOException {
        return Files.readAllLines(directory.resolve("features.jsonl")).stream()
                .map(JsonMapper.shared()::readTree)
                .map(row -> Stream.of(names)
                        .map(name -> row.path(name).asString(""))
                        .collect(Collectors.joining(" ")))
                .toList();
    }
}
