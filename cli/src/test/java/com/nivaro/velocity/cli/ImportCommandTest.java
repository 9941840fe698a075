package com.nivaro.velocity.cli;

import static com.nivaro.velocity.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.testkit.cluster.Installation;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.os.Programs;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A row that is read as the same event is a duplicate, so the cluster compares each variant with the clean file. */
@Tag("extended")
final class ImportCommandTest {
    private static final String CARD = "4111111111111111";
    private static final String HEADER = "id,card,merchant,amount\n";
    private static final Path EXAMPLES =
            Installation.findInstallation().homeDirectory().resolve("examples");

    @TempDir
    static Path directory;

    @BeforeAll
    static void startCluster() {
        runCommand("cluster start --shards 1 --partitions 3", directory.resolve("cluster"))
                .getOutput();
    }

    @AfterAll
    static void deleteCluster() {
        new LocalCluster(directory.resolve("cluster")).deleteCluster();
    }

    @Test
    void readsSavedVariantsAsTheCleanFile() throws IOException {
        String clean = Files.readString(EXAMPLES.resolve("transactions.csv"));
        assertThat(countAddedRows(importText(clean, UTF_8, "").getJson())).isEqualTo(4);
        assertThat(runCommand("get transactions card " + CARD + " --event-id 000102", directory.resolve("cluster"))
                        .getOutput())
                .contains("Books, Maps & More", "1899", "1793611875000");
        String tabSeparated = clean.replaceAll(",(?! )", "\t");
        List<CommandResult> results = List.of(
                importText("\ufeff" + clean.replace("\n", "\r\n"), UTF_8, ""),
                importText("\ufeff" + tabSeparated, UTF_16LE, ""),
                importText("\"Export\" of 2026\n\n" + tabSeparated.replace('\t', ';') + ";;;;\n", UTF_8, ""),
                importText(
                        clean.replace("id,time", " ID , Time").replace(",corner-store,", ", corner-store\u00a0,"),
                        UTF_8,
                        ""),
                importText(clean.replace("2026-11-02T09:30:00Z", "1793611800"), UTF_8, " --time-unit s"),
                importText(clean.replace("000101", "=\"000101\""), UTF_8, " --max-rate 100"),
                importText(
                        clean.replace("card", "PAN").replace("\n", ",x\n"),
                        ISO_8859_1,
                        " --encoding ISO-8859-1 --column card=pan --ignore-unknown-columns"));
        assertThat(results)
                .allSatisfy(result -> assertThat(
                                result.getJson().get("duplicate_count").asInt())
                        .isEqualTo(4));
    }

    @Test
    void countsANewRowAsAppliedUnlessItWasSentTwice() throws IOException {
        JsonNode summary;
        int rowCount = 0;
        do {
            summary = importText(HEADER + "n%s,new,m,1\n".formatted(rowCount), UTF_8, "")
                    .getJson();
            assertThat(countAddedRows(summary)).isOne();
        } while (summary.get("applied_count").asInt() == 0 && ++rowCount < 20);

        assertThat(summary.get("applied_count").asInt()).isOne();
    }

    @Test
    void importsJsonLinesOnce() throws IOException {
        String clean = Files.readString(EXAMPLES.resolve("transactions.jsonl"));
        assertThat(countAddedRows(importText(clean, UTF_8, "").getJson())).isEqualTo(3);
        String variant = "\ufeff"
                + clean.replace("\n", "\r\n\r\n")
                        .replace('"' + CARD + '"', CARD)
                        .strip();
        assertThat(importText(variant, UTF_16LE, "")
                        .getJson()
                        .get("duplicate_count")
                        .asInt())
                .isEqualTo(3);
    }

    @Test
    void reportsBadRowsByLineAndImportsTheOthers() throws IOException {
        CommandResult result = importText(HEADER + """
                b1,CARD,"two
                lines",1
                b2,4.11111E+15,m,1
                b3,CARD,m,25.00
                b4,m,1,CARD
                b5,CARD,m,1,000
                b1,CARD,other,1
                b6,,m,1
                b7,CARD,Café,1
                b8,#N/A,m,1
                b9,CARD,m,1
                """.replace("CARD", CARD), ISO_8859_1, "");
        assertRejections(
                result,
                2,
                "4: card was saved as a floating-point",
                "5: amount has a decimal",
                "6: field amount",
                "7: the row has 5 cells",
                "8: ",
                "9: field 'card' is required",
                "10: merchant is not valid UTF-8",
                "11: card is a spreadsheet error");
    }

    @Test
    void reportsBadJsonLinesWithoutTheirValues() throws IOException {
        CommandResult result = importText("""
                {"id": "j1", "card": xCARD}
                {"id": "j2", "card": "CARD", "merchant": "m", "amount": 1, "note": 1}
                {"id": "j3", "card": 4.111111111111111e15, "merchant": "m", "amount": 1}
                {"id": "j4", "card": "CARD", "merchant": "m", "amount": 1, "amount": 2}
                {"id": "j5", "card": "CARD", "merchant": "m", "amount": 1, "time": 1793611800}
                {"id": "j6", "card": "CARD", "merchant": "m", "amount": 1, "time": null}
                """.replace("CARD", CARD), UTF_8, "");
        assertRejections(
                result,
                1,
                "1: malformed JSON",
                "2: unknown member 'note'",
                "3: member 'card' is a number with an exponent",
                "4: member 'amount' occurs twice",
                "5: time is before 1973");
    }

    @Test
    void namesTheCauseWhenTheFileCannotBeRead() throws IOException {
        assertThat(importText("u1," + CARD + ",m,1\n", UTF_8, "").getError())
                .contains("no CSV header")
                .doesNotContain(CARD);
        assertThat(importText("id,pan,merchant,amount\n", UTF_8, "").getError()).contains("no column 'card'");
        assertThat(importText("timestamp," + HEADER, UTF_8, "").getError()).contains("[timestamp]");
        assertThat(importText("[{\"id\": 1}]", UTF_8, "").getError()).contains("JSON array");
        assertThat(importText(HEADER, UTF_16LE, "").getError()).contains("--encoding");
        assertThat(importText(HEADER, UTF_8, " --decimals amount=2 --decimals amount=0")
                        .getError())
                .contains("--decimals names 'amount' twice");
        assertThat(importText(HEADER + "u1,c,m,1\nu2,c,\"m,1\nu3,c,m,1\n", UTF_8, "")
                        .getError())
                .contains("after line 2", "unclosed quote")
                .containsAnyOf("1 applied, 0 duplicate", "0 applied, 1 duplicate");
        assertThat(importText("{" + " ".repeat(1 << 20), UTF_8, "").getError()).contains("line 1 exceeds the limit");
    }

    @Test
    void refusesArgumentsThatWouldBeStoredWrongly() {
        Path cluster = directory.resolve("cluster");
        String append = "append transactions --id a1 card=1 ";
        assertThat(runCommand(append + "merchant=m amount=1 --time 1793611800", cluster)
                        .getError())
                .contains("--time-unit s");
        assertThat(runCommand(append + "merchant=m amount=1 amount=2", cluster).getError())
                .contains("'amount' twice");
        assertThat(runCommand(append + "merchant=m\r amount=1", cluster).getError())
                .contains("line break");
        assertThat(runCommand(append + "merchant=Caf\ufffd amount=1", cluster).getError())
                .contains("LC_ALL");
        assertThat(runCommand("get transactions merchant null", cluster).getError())
                .contains("--verbatim");
    }

    @Test
    void appliesTheValueRulesToEachPartOfACompositeKey() throws IOException {
        Path cluster = directory.resolve("cluster");
        String schema = Files.readString(EXAMPLES.resolve("payments.yaml")) + """
                  pairs:
                    fields: {card: string, merchant: string}
                    primary_key: card
                    composite_keys: {pair: [card, merchant]}
                    aggregates:
                      pair: {count: {function: count, window: 1h}}
                """;
        runCommand("schema apply " + Files.writeString(directory.resolve("pairs.yaml"), schema), cluster)
                .getOutput();
        runCommand("append pairs --id 1 card=4000 merchant=m1 --include pair", cluster)
                .getOutput();
        assertThat(runCommand("get pairs pair 4000,\tm1", cluster).getError()).contains("--trim");
        assertThat(runCommand("get pairs pair 4000.0,m1", cluster).getError()).contains("floating-point");
        assertThat(runCommand("get pairs pair 4000,\tm1 --trim --json", cluster).getOutput())
                .contains("\"count\":1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"LC_ALL=C", "-u LC_ALL -u LC_CTYPE -u LANG", "LC_ALL=xx_XX.UTF-8"})
    void launcherKeepsArgumentsAndOutputUnderAnAsciiLocale(String environment, @TempDir Path home) throws IOException {
        // A distribution whose only jar refers to the classes under test.
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        Stream.of(System.getProperty("java.class.path").split(":"))
                                .map(entry -> Path.of(entry).toUri().toString())
                                .collect(Collectors.joining(" ")));
        new JarOutputStream(
                        Files.newOutputStream(
                                Files.createDirectory(home.resolve("lib")).resolve("all.jar")),
                        manifest)
                .close();
        String script = """
                cd "$1" && cp -r --parents bin/velocity bin/find-jdk config "$2"
                velocity="env $3 $2/bin/velocity"
                $velocity append --directory "$4" transactions --id "$2" card=1 merchant=$'S\\xc3\\xbcd' amount=1 >/dev/null
                $velocity get --directory "$4" transactions card 1 --event-id "$2" --json
                """;
        assertThat(Programs.runProgram(
                        "bash",
                        "-c",
                        script,
                        "bash",
                        EXAMPLES.getParent().toString(),
                        home.toString(),
                        environment,
                        directory.resolve("cluster").toString()))
                .contains("\"merchant\":\"Süd\"");
    }

    /** A new row that the client has sent twice, as after a stall of a node, counts as a duplicate. */
    private static int countAddedRows(JsonNode summary) {
        return summary.get("applied_count").asInt()
                + summary.get("duplicate_count").asInt();
    }

    private static void assertRejections(CommandResult result, int appliedCount, String... expectedPrefixes) {
        assertThat(result.exitStatus()).isOne();
        assertThat(result.output()).doesNotContain(CARD);
        JsonNode summary = JsonMapper.shared().readTree(result.output());
        assertThat(countAddedRows(summary)).isEqualTo(appliedCount);
        assertThat(summary.get("rejections").values())
                .map(rejection ->
                        rejection.get("line") + ": " + rejection.get("message").asString())
                .zipSatisfy(
                        List.of(expectedPrefixes),
                        (actual, prefix) -> assertThat(actual).startsWith(prefix));
    }

    private static CommandResult importText(String text, Charset encoding, String options) throws IOException {
        Path file = Files.writeString(directory.resolve("input"), text, encoding);
        return runCommand("import transactions " + file + " --json" + options, directory.resolve("cluster"));
    }
}
