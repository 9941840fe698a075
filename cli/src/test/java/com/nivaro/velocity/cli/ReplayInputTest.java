package com.nivaro.velocity.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The same rows give the same replay in every format, or a refusal that names the cause. {@code write-samples} has written the Parquet files. */
class ReplayInputTest {
    private static final Path SAMPLES = Path.of("src/test/resources/parquet");
    private static final String ZONE = "--time-zone America/New_York";
    private static final String SCHEMA = """
            streams:
              charges:
                fields: {card: string, amount: int, country: {type: string, optional: true}}
                primary_key: card
                aggregates:
                  card:
                    spend_today: {function: sum, field: amount, window: day, time_zone: America/New_York}
                    countries: {function: count_distinct, field: country, window: lifetime}
                decisions:
                  authorize: {target: append, require: [{condition: "event.amount <= 1000", reason: over_limit}]}
            """;
    private static final List<String> EXPECTED_ROWS = List.of(
            "e1 1799208000000 00000000-0000-0000-0000-000000000001 3000000000 FR 0 0",
            "e2 1799215200000 00000000-0000-0000-0000-000000000001 20  0 1",
            "e3 1799244000000 00000000-0000-0000-0000-000000000001 3 US 20 1");
    private static final String EXPORT = """
            id,time,card,amount,_log_time,_kind,_decision,_outcome,_reason,_rejected
            e1,2027-01-05T15:00:00Z,c,5000,2027-01-05T15:00:00Z,event,authorize,declined,over_limit,true
            e2,2027-01-05T15:01:00Z,c,200,2027-01-05T15:01:00Z,event,authorize,approved,,false
            """;

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "pyarrow, " + ZONE,
        "duckdb, ''",
        "int96, ''",
        "alternatives, --column country=geo.code --column time=seconds --time-unit s --column amount=decimal --decimals amount=2",
        "alternatives, --column country=flat.code --column time=day+clock " + ZONE
                + " --column amount=double --decimals amount=2 --decimal-separator=."
    })
    void readsParquetOfOtherProducersLikeCsv(String name, String options) throws IOException {
        String csv = """
                id,time,card,amount,Country
                e1,2027-01-05T23:00,%1$s,3000000000,FR
                e2,2027-01-06T01:00,%1$s,20,
                e3,2027-01-06T09:00,%1$s,3,US
                """.formatted("00000000-0000-0000-0000-000000000001");

        assertThat(readRows(ReplayRun.replayText(directory, SCHEMA, csv, ZONE))).isEqualTo(EXPECTED_ROWS);
        assertThat(readRows(replaySample(name, options))).isEqualTo(EXPECTED_ROWS);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            pyarrow      | ''                                                   | time has no UTC offset
            int96        | --time-zone Asia/Tokyo                               | column time has the type INT96
            brotli       | ''                                                   | column id is compressed with BROTLI
            alternatives | ''                                                   | has the columns [seconds,
            alternatives | --ignore-unknown-columns --column card=token         | token is not valid UTF-8
            alternatives | --ignore-unknown-columns --column card=double        | double was saved as a floating-point number
            alternatives | --ignore-unknown-columns --column amount=huge        | amount must be a 64-bit integer
            alternatives | --ignore-unknown-columns --column amount=decimal     | --decimals amount=2
            alternatives | --ignore-unknown-columns --column time=seconds       | --time-unit s
            alternatives | --ignore-unknown-columns --column time=time_of_day   | column time_of_day has the Parquet type TIME
            alternatives | --column country=codes                               | column codes is a list
            """)
    void namesTheColumnThatItCannotRead(String name, String options, String expectedCause) throws IOException {
        assertThat(replaySample(name, options).getRefusal()).contains(expectedCause);
    }

    @Test
    void refusesAParquetFileThatIsCutOff() throws IOException {
        byte[] content = Files.readAllBytes(SAMPLES.resolve("duckdb.parquet"));
        Path input = Files.write(directory.resolve("input"), Arrays.copyOf(content, content.length - 20));

        assertThat(ReplayRun.replayFile(directory, SCHEMA, input, "").getRefusal())
                .contains("cut off");
    }

    @Test
    void refusesToIgnoreAMemberInAnotherCase() throws IOException {
        String line = "{\"id\":\"e1\",\"time\":1799208000000,\"card\":\"c\",\"amount\":1,\"Country\":\"FR\"}\n";

        assertThat(replayText(line, "--ignore-unknown-columns").getRefusal()).contains("--column 'country=Country'");
        assertThat(replayText(line, "--ignore-unknown-columns --column country=country?")
                        .readColumns("country"))
                .containsExactly("");
    }

    @ParameterizedTest
    @ValueSource(strings = {"moved", "index", "semicolons", "title", "dataFrame", "utf16", "withoutKind", "jsonLines"})
    void recognizesAnExportByItsColumns(String variant) throws IOException {
        String text = switch (variant) {
            case "index" -> EXPORT.replaceAll("(?m)^e", "0,e").replaceFirst("^", ",");
            case "semicolons" -> EXPORT.replace(',', ';').replace("_kind", "_KIND");
            case "title" -> "Charges\n\n" + EXPORT;
            case "dataFrame" ->
                EXPORT.replace("00,2027", "00.0,2027").replace("Z", "+00:00").replace("true", "True");
            case "withoutKind" -> EXPORT.replace("_kind,", "").replace("event,", "");
            case "jsonLines" -> """
                {"id":"e1","time":1799161200000,"card":"c","amount":5000,"_decision":"authorize"}
                {"id":"e2","time":1799161260000,"card":"c","amount":200.0,"_decision":"authorize"}
                """;
            default -> EXPORT;
        };
        Path input = variant.equals("utf16")
                ? Files.writeString(directory.resolve("input"), text, UTF_16)
                : Files.writeString(directory.resolve("input"), text);

        assertThat(ReplayRun.replayFile(directory, SCHEMA, input, "--ignore-unknown-columns")
                        .readColumns("amount", "_outcome", "card__spend_today"))
                .containsExactly("5000 declined 0", "200 approved 0");
    }

    @Test
    void refusesToIgnoreAStructMemberThatIsNamedLikeAFieldWithoutAColumn() throws IOException {
        String schema = SCHEMA.replace("country", "code");

        assertThat(ReplayRun.replayFile(directory, schema, SAMPLES.resolve("alternatives.parquet"), "")
                        .getRefusal())
                .contains("geo.code");
    }

    @Test
    void tellsAnEmptyStringFromNullUnlessEveryCellIsQuoted() throws IOException {
        String export = """
                _kind,id,time,card,amount,country
                event,e1,1799208000000,c,1,""
                event,e2,1799208000000,c,1,
                """;

        assertThat(replayText(export, "").readColumns("card__countries")).containsExactly("0", "1");
        String quoted = export.replace("\"", "").replace(",", "\",\"").replaceAll("(?m)^.+$", "\"$0\"");
        assertThat(replayText(quoted, "").readColumns("card__countries")).containsExactly("0", "0");
    }

    @Test
    void refusesAnExportThatItWouldMisread() throws IOException {
        assertThat(replayText(EXPORT.replace("_decision", "rule"), "").getRefusal())
                .contains("line 2", "_decision does not name its guard");
        assertThat(replayText(EXPORT.replace("Z", ""), "").getRefusal()).contains("line 2", "time has no UTC offset");
        Path input = Files.writeString(directory.resolve("input"), EXPORT.replace(",c,", ",é,"), ISO_8859_1);
        assertThat(ReplayRun.replayFile(directory, SCHEMA, input, "").getRefusal())
                .contains("line 2", "card is not valid UTF-8");
    }

    private ReplayRun replaySample(String name, String options) throws IOException {
        return ReplayRun.replayFile(directory, SCHEMA, SAMPLES.resolve(name + ".parquet"), options);
    }

    private ReplayRun replayText(String input, String options) throws IOException {
        return ReplayRun.replayText(directory, SCHEMA, input, options);
    }

    private static List<String> readRows(ReplayRun run) throws IOException {
        return run.readColumns("id", "time", "card", "amount", "country", "card__spend_today", "card__countries");
    }
}
