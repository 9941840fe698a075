package com.nivaro.velocity.ingest.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.IngestCounts;
import com.nivaro.velocity.ingest.IntegerFormat;
import com.nivaro.velocity.ingest.TextFormat;
import com.nivaro.velocity.ingest.TimeFormat;
import com.nivaro.velocity.ingest.TimePattern;
import com.nivaro.velocity.ingest.ValueFormat;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaDescriptor.Field;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import com.nivaro.velocity.protocol.VelocityException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test sets the options that it needs. An input that ends with a file extension is a file in {@code inputs/}. */
final class FileImporterTest implements FileImporter.Listener {
    private static final AppendResult APPLIED = new AppendResult(null, 0, null, null, Map.of(), List.of(), null, null);

    private final List<String> rejections = new ArrayList<>();
    private final List<Field> fields = new ArrayList<>(List.of(
            new Field("card", FieldType.STRING, true, false),
            new Field("merchant", FieldType.STRING, true, false),
            new Field("amount", FieldType.INT, true, false),
            new Field("device", FieldType.STRING, false, false),
            new Field("country", FieldType.STRING, false, false),
            new Field("tip", FieldType.INT, false, false),
            new Field("online", FieldType.BOOL, false, false),
            new Field("settled_at", FieldType.TIMESTAMP, false, false)));
    private TimeFormat times = TimeFormat.DEFAULTS;
    private IntegerFormat integers = IntegerFormat.DEFAULTS;
    private TextFormat strings = TextFormat.DEFAULTS;
    private Map<String, String> sourceNames = Map.of();
    private List<String> idColumnNames = List.of();
    private boolean hasQuotes = true;
    private Runnable appendCallback = () -> {};

    @ParameterizedTest
    @CsvSource({
        "null-strings.csv, country, '[FR, null, null]'",
        "null-strings.csv, device, '[d1, null, null]'",
        "null-integer.csv, tip, [null]",
        "empty-optional-key.jsonl, device, [null]",
        "boolean-words.csv, online, '[true, false]'"
    })
    void readsAbsentValuesAndBooleans(String file, String column, String expectedValues) throws IOException {
        assertThat(readColumn(file, column)).hasToString(expectedValues).doesNotContain("null", "");
    }

    @ParameterizedTest
    @CsvSource({
        "float-card.jsonl, 2: member 'card' was saved as a floating-point number",
        "compact-times.csv, --time-format",
        "separate-date-and-time.csv, --time-format"
    })
    void rejectsARowAndNamesTheCause(String file, String expectedMessage) throws IOException {
        readColumn(file, "id");
        assertThat(rejections).singleElement().asString().contains(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({
        "decimal-amounts.csv, --decimals amount=2",
        "formatted-amounts.csv, --decimals amount=2",
        "decimal-comma.csv, --decimal-separator",
        "no-id.csv, --id-from",
        "unquoted.tsv, --no-quotes"
    })
    void refusesAFileAndNamesTheOptionThatReadsIt(String file, String expectedMessage) {
        assertThatThrownBy(() -> readColumn(file, "id")).hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({
        "4000.0, floating-point",
        "4.0E15, floating-point",
        "４０００, digits",
        "None, --null-values",
        "N/A, --null-values",
        "'''4000', apostrophe"
    })
    void rejectsADamagedKeyUnlessItIsVerbatim(String device, String expectedMessage) throws IOException {
        String csv = "id,card,merchant,amount,device\n1,c,m,1," + device;
        String json =
                "{\"id\": 1, \"card\": \"c\", \"merchant\": \"m\", \"amount\": 1, \"device\": \"" + device + "\"}";
        assertThat(List.of(readColumn(csv, "id"), readColumn(json, "id"))).allMatch(List::isEmpty);
        assertThat(rejections).hasSize(2).allMatch(message -> message.contains(expectedMessage));
        strings = new TextFormat(null, false, true);
        assertThat(List.of(readColumn(csv, "device"), readColumn(json, "device")))
                .containsOnly(List.of(device));
    }

    @Test
    void takesOnlyTheListedNullValuesAndKeepsNamibia() throws IOException {
        String csv = "id,card,merchant,amount,country\n1,c,m,1,NA\n2,c,m,1,\\N\n3,c,m,1,NULL\n";
        assertThat(readColumn(csv, "country")).containsExactly("NA", null, null);
        strings = new TextFormat(Set.of("NA"), false, false);
        assertThat(readColumn(csv, "country")).containsExactly(null, "\\N", "NULL");
    }

    @Test
    void rejectsOrTrimsSpacesAroundAJsonKey() throws IOException {
        String json = "{\"id\": 1, \"card\": \"4000 \", \"merchant\": \"m\", \"amount\": 1}";
        assertThat(readColumn(json, "card")).isEmpty();
        strings = new TextFormat(null, true, false);
        assertThat(readColumn(json + "\n\ufeff" + json, "card")).containsExactly("4000", "4000");
    }

    @Test
    void refusesAPathThatNoLineHas() throws IOException {
        sourceNames = Map.of("time", "created_at");
        assertThatThrownBy(() -> readColumn("unmatched-path.jsonl", "id")).hasMessageContaining("'created_at'");
        sourceNames = Map.of("time", "created_at?");
        assertThat(readColumn("unmatched-path.jsonl", "id")).containsExactly("1");
    }

    @Test
    void findsARareMemberBeyondThePrefix() throws IOException {
        sourceNames = Map.of("country", "geo.country");
        String line = "{\"id\": 1, \"card\": \"c\", \"merchant\": \"m\", \"amount\": 1}\n";
        assertThat(readColumn(line.repeat(5_000) + line.replace("}", ", \"geo\": {\"country\": \"FR\"}}"), "country"))
                .hasSize(5_001)
                .endsWith("FR");
        assertThat(readColumn("dotted-member.jsonl", "country")).containsExactly("FR");
    }

    @Test
    void rejectsATimeUnitThatIsTooSmall() throws IOException {
        times = new TimeFormat(TimeFormat.EpochUnit.US, null, List.of());
        assertThat(readColumn("milliseconds.csv", "time")).isEmpty();
        assertThat(rejections).singleElement().asString().contains("--time-unit");
    }

    @Test
    void readsTimesByPattern() throws IOException {
        setTimePatterns("yyyyMMddHHmm", "yyyyMMddHHmmss");
        assertThat(readColumn("compact-times.csv", "time")).containsExactly("2026-11-02T09:30:00Z");
        assertThat(readColumn("compact-times.csv", "settled_at")).containsExactly("2026-11-03T06:00:00Z");
        sourceNames = Map.of("time", "date+time");
        setTimePatterns("dd/MM/yyyy HH:mm:ss");
        assertThat(readColumn("separate-date-and-time.csv", "time")).containsExactly("2026-11-03T14:05:09Z");
        setTimePatterns("dd/MM/yyyy HH:mm:ss", "MM/dd/yyyy HH:mm:ss");
        assertThat(readColumn("separate-date-and-time.csv", "time")).isEmpty();
        setTimePatterns("dd/MM/yyyy hh:mm");
        assertThat(readColumn("id,date,time,card,merchant,amount\n1,03/11/2026,02:05,c,m,1", "time"))
                .isEmpty();
    }

    @Test
    void scalesAmountsExactly() throws IOException {
        integers = new IntegerFormat(Map.of("amount", 2), '.');
        assertThat(readColumn("decimal-amounts.csv", "amount")).containsExactly(435L, 12050L, 700L);
        assertThat(readColumn("formatted-amounts.csv", "amount")).containsExactly(435L, 120050L, -2000L);
        assertThat(readColumn("decimal-comma.csv", "amount")).isEmpty();
        String rows = "id;card;merchant;amount\n1;c;m;"
                + String.join(
                        "\n1;c;m;",
                        "($5)",
                        "1.200",
                        "0.0051",
                        "-",
                        "$",
                        ".5",
                        "92233720368547758.07",
                        "92233720368547758.08");
        assertThat(readColumn(rows, "amount")).containsExactly(-500L, 50L, Long.MAX_VALUE);
        integers = new IntegerFormat(Map.of("amount", 2), ',');
        assertThat(readColumn("decimal-comma.csv", "amount")).containsExactly(435L, 120050L);
    }

    @Test
    void derivesDistinctIdsThatDoNotDependOnOtherRows() throws IOException {
        idColumnNames = List.of("time", "merchant", "amount");
        List<Object> ids = readColumn("no-id.csv", "id");
        assertThat(ids).hasSize(3).doesNotHaveDuplicates();
        assertThat(readColumn("amount,merchant,card,time\n435,bakery,c04,2026-11-02 11:15+01", "id"))
                .containsExactly(ids.getLast());
    }

    @Test
    void readsQuotesAsTextAndOneCellAsTwoColumns() throws IOException {
        hasQuotes = false;
        assertThat(readColumn("unquoted.tsv", "merchant")).containsExactly("\"BEST\" TYRES", "bakery");
        sourceNames = Map.of("id", "created", "time", "created");
        assertThat(readColumn("one-column-two-fields.csv", "time")).containsExactly("2026-11-02T09:30:00.125Z");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "id,card,merchant,amount,fee|1,c,m,1,high",
                "{}|{\"id\":1,\"card\":1,\"merchant\":1,\"amount\":1,\"fee\":\"high\"}"
            })
    void readsAFieldFromTheRowAfterItIsAdded(String firstLine, String row) throws IOException {
        appendCallback = () -> fields.add(new Field("fee", FieldType.INT, false, false));
        createImporter().importRows(openInput(String.join("\n", firstLine, row, row)));
        assertThat(rejections.getLast()).startsWith("3: fee must be a 64-bit integer");
    }

    @Override
    public void reportRejection(long lineNumber, VelocityException cause) {
        rejections.add(lineNumber + ": " + cause.getMessage());
    }

    @Override
    public void reportProgress(IngestCounts counts) {}

    @Override
    public void reportMessage(String message) {}

    private void setTimePatterns(String... patterns) {
        times = new TimeFormat(
                null,
                ZoneOffset.UTC,
                List.of(patterns).stream().map(TimePattern::new).toList());
    }

    private List<Object> readColumn(String input, String column) throws IOException {
        try (InputStream bytes = openInput(input)) {
            return createImporter().previewRows(bytes, Integer.MAX_VALUE).stream()
                    .map(row -> row.get(column))
                    .toList();
        }
    }

    private static InputStream openInput(String input) {
        return input.matches("[a-z-]+\\.[a-z]+")
                ? FileImporterTest.class.getResourceAsStream("/inputs/" + input)
                : new ByteArrayInputStream(input.getBytes(UTF_8));
    }

    private FileImporter createImporter() {
        return new FileImporter(
                _ -> {
                    appendCallback.run();
                    return CompletableFuture.completedFuture(APPLIED);
                },
                this::createSchema,
                new EventFormat(createSchema(), "s", new ValueFormat(times, integers, strings), null),
                new ImportOptions(UTF_8, sourceNames, true, hasQuotes, idColumnNames, 0),
                this);
    }

    private SchemaDescriptor createSchema() {
        List<SchemaDescriptor.Key> keys = List.of(
                new SchemaDescriptor.Key("card", 0, List.of()), new SchemaDescriptor.Key("device", 3, List.of()));
        return new SchemaDescriptor(
                fields.size(),
                List.of(new SchemaDescriptor.Stream("s", List.copyOf(fields), keys, List.of(), List.of())));
    }
}
