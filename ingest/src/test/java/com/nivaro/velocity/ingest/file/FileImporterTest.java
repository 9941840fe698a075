package com.nivaro.velocity.ingest.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.AppendResult;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.IngestCounts;
import com.nivaro.velocity.ingest.IntegerFormat;
import com.nivaro.velocity.ingest.TextFormat;
import com.nivaro.velocity.ingest.TimeFormat;
import com.nivaro.velocity.ingest.TimePattern;
import com.nivaro.velocity.ingest.ValueFormat;
import com.nivaro.velocity.protocol.ClockDifferences;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaDescriptor.Field;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import com.nivaro.velocity.protocol.VelocityException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.assertj.core.util.introspection.FieldSupport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test sets the options that it needs. An input that ends with a file extension is a file in {@code inputs/}. */
final class FileImporterTest implements FileImporter.Listener {
    private static final AppendResult APPLIED = new AppendResult(null, 0, null, null, Map.of(), List.of(), null, null);
    private static final AppendResult DUPLICATE =
            new AppendResult(null, 0, null, new Position(0, 1, 1), Map.of(), List.of(), null, null);

    private static final String HEADER = "id,card,merchant,amount\n";

    private final List<SchemaDescriptor.Key> keys = new ArrayList<>(
            List.of(new SchemaDescriptor.Key("card", 0, List.of()), new SchemaDescriptor.Key("device", 3, List.of())));
    private CompletableFuture<AppendResult> appendResult = CompletableFuture.completedFuture(APPLIED);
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
    private boolean hasTrailingSeparator;
    private final List<SchemaDescriptor.Decision> decisions = new ArrayList<>();
    private @Nullable String decision;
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

    @ParameterizedTest
    @ValueSource(strings = {" c", "c\u00a0", "\" c \""})
    void dropsNoSpacesFromAVerbatimStringUnlessAskedToTrim(String card) throws IOException {
        String csv = HEADER + "1," + card + ",m,1\n2,d,m, 1\n3,=\" e \",m,1\n";
        strings = new TextFormat(null, false, true);
        assertThat(readColumn(csv, "card")).containsExactly("d", " e ");
        assertThat(rejections).singleElement().asString().contains("card", "--trim");
        strings = new TextFormat(null, true, true);
        assertThat(readColumn(csv, "card")).containsExactly("c", "d", "e");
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\nid,card,merchant,amount,country\nb1,c,m,1,FR",
                "\nid,merchant,card,amount\nb1,m,c,1",
                "\nid,shop,pan,cents\nb1,m,c,1",
                "\nref,shop,pan,cents\nb1,m,c,1",
                "\nRef #,Shop 2,PAN,Total (USD)\nb1,m,c,1",
                "ref,shop,pan,cents\nb1,m,c,1",
                "\n=\"id\",=\"merchant\",=\"card\",=\"amount\"\nb1,m,c,1",
                "\nmerchant,card,id,amount,3ds\nm,c,b1,1,y",
                "\n\ufeff\"merchant\",\"card\",\"id\",\"amount\"\nm,c,b1,1",
                "id,merchant,card,amount\nb1,m,c,1"
            })
    void stopsAtAnotherHeaderAfterTheRowsAboveIt(String secondFile) {
        assertThatThrownBy(() -> createImporter().importRows(openInput(HEADER + "a1,c,m,1\na2,c,m,1" + secondFile)))
                .hasMessageContaining("has a header that differs from that on line 1")
                .hasMessageContaining(secondFile.startsWith("\n") ? "2 applied" : "1 applied");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a1,c,m,1\n", "id,pan,merchant,amount\na1,c,m,1\n", "n;pan;shop;cents;x\na1;c;m;1;y\n"})
    void refusesRowsAboveTheHeader(String firstFile) {
        assertThatThrownBy(() -> readColumn(firstFile + HEADER + "b1,c,m,1", "id"))
                .hasMessageContaining("has the values of a row");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"DE37,DE2,DE42,DE4|DE37,DE42,DE2,DE4", "DE37,DE2,DE42,DE4|DE37,DE43,DE2,DE5", "37,2,42,4|37,42,2,4"
            })
    void stopsAtAnotherHeaderWhoseNamesHaveDigits(String firstHeader, String secondHeader) {
        String[] names = firstHeader.split(",", -1);
        sourceNames = Map.of("id", names[0], "card", names[1], "merchant", names[2], "amount", names[3]);
        String csv = String.join("\n", firstHeader, "37,c,m,4", secondHeader, "b1,m,c,1");
        assertThatThrownBy(() -> createImporter().importRows(openInput(csv)))
                .hasMessageContainingAll("line 3 has a header that differs", "1 applied");
    }

    @Test
    void skipsTitlesAndEqualHeadersButNoRowWithAColumnName() throws IOException {
        String titles = "Charges, by card,,\nAccount:,1234,,\nFrom:,2026-11-02,,\n";
        String repeatedHeader = "\ufeff\"ID\",\"Card\",\"Merchant\",\"Amount\"\n";
        assertThat(readColumn(titles + HEADER + "a,card,ID,1\n" + repeatedHeader + "b,c,m,1", "id"))
                .containsExactly("a", "b");
        assertThat(rejections).isEmpty();
    }

    @Test
    void stopsAtAHeaderWithOtherNamesThatIsAValidRow() {
        fields.set(2, new Field("amount", FieldType.STRING, true, false));
        String csv = HEADER + "a1,4000,m,low\n".repeat(20) + "ref,shop,pan,level\nb1,m,4000,low";
        assertThatThrownBy(() -> createImporter().importRows(openInput(csv)))
                .hasMessageContainingAll("line 22 has a header that differs", "20 applied");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a2,d,n,abc", "x,c,n,abc", "x,4000,n,abc", "x,t9k4,n,abc", "x,d,n,N/A", "Total,,,"})
    void continuesAfterABadRowThatResemblesNoHeader(String badRow) throws IOException {
        assertThat(readColumn(HEADER + "a1,c,m,1\n" + badRow + "\na3,c,m,1\nend,of,the,report", "id"))
                .containsExactly("a1", "a3");
        assertThat(rejections).hasSize(2);
    }

    /** The same bytes are a correct file of another producer, so no such row may be dropped. */
    @Test
    void takesEveryValidRowAsDeclaredAlsoIfItCouldBeAHeaderOrATotal() throws IOException {
        assertThat(readColumn(HEADER + "1,4000,m,5\n2,4001,m,6\n3,8001,Total,11", "id"))
                .containsExactly("1", "2", "3");
        fields.set(2, new Field("amount", FieldType.STRING, true, false));
        assertThat(readColumn(HEADER + "a,c,m,low\nref,shop,pan,level\nb,m,c,low", "card"))
                .containsExactly("c", "shop", "m");
        assertThat(rejections).isEmpty();
    }

    @Test
    void readsRowsThatLackTheTrailingSeparatorOfTheHeader() throws IOException {
        String header = HEADER.replace("\n", ",\n");
        assertThat(readColumn(header + "a,c,m,1\nb,c,m,1,250\nc,c,m,3\n" + header + "d,c,m,4\n", "amount"))
                .containsExactly(1L, 3L, 4L);
        assertThat(rejections).singleElement().asString().startsWith("3: the row has 5 cells");
        assertThatThrownBy(() -> readColumn(header + "a,c,m,1\nb,c,m,2\nref,shop,pan,cents,\nd,m,c,4", "amount"))
                .hasMessageContaining("line 4 has a header that differs");
    }

    @Test
    void rejectsARowThatLacksASeparatorAmongRowsThatEndWithOne() throws IOException {
        assertThat(readColumn("id,card,merchant,amount,tip,\nac,m,1,7,\nb,c,m,2,7,\nc,c,m,3,7,\n", "amount"))
                .containsExactly(2L, 3L);
        assertThat(rejections).singleElement().asString().startsWith("2: the row has 5 cells");
    }

    /** An unquoted decimal comma before an empty last column gives the same cells. */
    @Test
    void readsRowsWithATrailingSeparatorThatTheHeaderLacksOnlyWithTheOption() throws IOException {
        String csv = HEADER + "a,c,m,1,\n" + HEADER + "b,c,m,2,\n";
        assertThat(readColumn(csv, "amount")).isEmpty();
        assertThat(rejections).hasSize(2).allMatch(message -> message.contains("--trailing-separator"));
        hasTrailingSeparator = true;
        assertThat(readColumn(csv + "c,c,m,1,250,\nd,c,m,1,250\n", "amount")).containsExactly(1L, 2L);
        assertThat(rejections).hasSize(4);
    }

    @Test
    void skipsAnEqualHeaderOfTextFormulas() throws IOException {
        String repeatedHeader = HEADER.replaceAll("\\w+", "=\"$0\"");
        assertThat(readColumn(HEADER + "a,c,m,1\n" + repeatedHeader + "b,c,m,1", "id"))
                .containsExactly("a", "b");
        assertThat(rejections).isEmpty();
    }

    @Test
    void storesACorrectedRowThatEqualsLaterStoredOnes() throws IOException {
        idColumnNames = List.of("merchant", "amount");
        Map<String, String> fieldsById = new HashMap<>();
        String csv = "card,merchant,amount,country\nc,m,%s,DE\nc,m,900,FR\nc,m,900,IT";

        assertThat(importIntoMap(csv.formatted(90000), fieldsById)).isEqualTo(new IngestCounts(2, 0, 0, 1));
        assertThat(importIntoMap(csv.formatted(900), fieldsById)).isEqualTo(new IngestCounts(1, 2, 0, 0));
        assertThat(importIntoMap(csv.formatted(900), fieldsById)).isEqualTo(new IngestCounts(0, 3, 0, 0));
        assertThat(rejections).hasSize(1);

        assertThat(importIntoMap(csv.formatted(900).replace("IT", "ES"), fieldsById))
                .as("a stored row with another value is no new event")
                .isEqualTo(new IngestCounts(0, 1, 0, 2));
        assertThat(fieldsById).hasSize(3);
        assertThat(rejections).hasSize(3);
    }

    @Test
    void stopsAtAHeaderOfTwoColumnsThatContinuesTheLastLine() {
        fields.replaceAll(
                field -> new Field(field.name(), field.type(), field.name().equals("card"), false));
        assertThatThrownBy(() -> readColumn("id,card\ne1,4000card,id\n4222,e2\n", "id"))
                .hasMessageContaining("line 2 has a header that differs");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-500", "$5", "(5.00)", ".5", "=\"5\""})
    void takesNoRowWithAFormattedNumberForAHeader(String amount) throws IOException {
        integers = new IntegerFormat(Map.of("amount", 2), '.');
        assertThat(readColumn("id,card,merchant,country,amount\ntx_1,tok_1,card,ID," + amount, "id"))
                .containsExactly("tx_1");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            ignoreLeadingAndTrailingWhitespace = false,
            value = {
                "1,50¢,m,c|minor unit",
                "1,5,m,4111\u001a|Ctrl-Z",
                "1,5,m,'4333'|single quotes",
                "1,5,'m',c|single quotes"
            })
    void rejectsAValueThatWouldBeStoredAsAnother(String row, String expectedMessage) throws IOException {
        integers = new IntegerFormat(Map.of("amount", 2), '.');
        assertThat(readColumn("id,amount,merchant,card\n" + row, "id")).isEmpty();
        assertThat(rejections).singleElement().asString().contains(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Total", "GRAND TOTAL:", "Subtotal", "Sum"})
    void rejectsARowOfTotalsButNoMerchantOfThatName(String label) throws IOException {
        assertThat(readColumn(HEADER + "1,4000,%s,5\n2,4001,7,6\n%1$s,8001,7,11".formatted(label), "id"))
                .containsExactly("1", "2");
        assertThat(rejections).singleElement().asString().startsWith("4: id is the label of a row of totals");
    }

    @Test
    void readsTextFormulas() throws IOException {
        String header = "id,card,merchant,amount,country\n";
        assertThat(readColumn(header + "1,c,m,1,=\"\"\n2,c,m,1,=\"a\"\"b\"\n3,=\"\",m,1,FR", "country"))
                .containsExactly(null, "a\"b");
        assertThat(rejections).containsExactly("4: card is required");
    }

    @ParameterizedTest
    @ValueSource(strings = {"c,m,900,M\ufffdnchen", "c,m,9OO,DE", "c,m\ufffd,900,DE", ",m,900,DE", "c,m,900,Bonn, DE"})
    void givesNoIdThatTheCorrectionOfARejectedRowWouldChange(String rejectedRow) throws IOException {
        idColumnNames = List.of("merchant", "amount");
        String csv = "card,merchant,amount,country\n%s\nc,m,900,FR\nx,y,7,IT";
        List<Object> correctedIds = readColumn(csv.formatted("c,m,900,DE"), "id");
        assertThat(readColumn(csv.formatted(rejectedRow), "id")).containsExactly(correctedIds.getLast());
        assertThat(rejections.getLast()).startsWith("3: its id depends on the rejected line 2");
    }

    @Test
    void sendsNoRowAfterAnEqualOneThatTheClusterRefuses() throws IOException {
        idColumnNames = List.of("merchant", "amount");
        appendResult = CompletableFuture.failedFuture(new VelocityException(ErrorCode.IDENTITY_CONFLICT, "conflict"));
        createImporter().importRows(openInput("card,merchant,amount,country\nc,m,900,DE\nc,m,900,FR"));
        assertThat(rejections).hasSize(2).last().asString().startsWith("3: its id depends on the rejected line 2");
    }

    @Test
    void derivesTheIdsOfTheEarlierRelease() throws IOException {
        idColumnNames = List.of("merchant", "amount");
        assertThat(readColumn("card,merchant,amount\nc,m,900\nc,m,900", "id"))
                .containsExactly(
                        UUID.nameUUIDFromBytes("1:m3:900/1".getBytes(UTF_8)).toString(),
                        UUID.nameUUIDFromBytes("1:m3:900/2".getBytes(UTF_8)).toString());
    }

    @Test
    void refusesAFileInWhichAMinorityOfAmountsHasDecimals() {
        assertThatThrownBy(() -> readColumn(HEADER + "1,c,m,7\n".repeat(20) + "2,c,m,4.5\n".repeat(2), "amount"))
                .hasMessageContaining("--decimals amount=2");
    }

    @Test
    void rejectsNoValueBecauseOfAKeyThatWasAddedOnAnExistingField() throws IOException {
        keys.add(new SchemaDescriptor.Key("merchant", List.of(1), List.of(), false));
        String line = "{\"id\": 1, \"card\": \"c\", \"merchant\": \"%s\", \"amount\": 1}\n";
        assertThat(readColumn(line.formatted("") + line.formatted("T2 ") + line.formatted("N/A"), "merchant"))
                .containsExactly("", "T2 ", "N/A");
    }

    @Test
    void stopsIfTheStreamRequiresATimeAndTheFileHasNoSuchColumn() {
        appendResult = CompletableFuture.failedFuture(
                new VelocityException(ErrorCode.INVALID_INPUT, "time is required, because stream s has a retention"));
        assertThatThrownBy(() -> createImporter().importRows(openInput(HEADER + "1,c,m,1")))
                .hasMessageContaining("--column time=NAME");
    }

    @Test
    void stopsAtARowThatIsTooLateForItsDecision() {
        appendResult = CompletableFuture.failedFuture(new VelocityException(
                ErrorCode.INVALID_INPUT, "time is before the current window of an aggregate that the decision reads"));
        assertThatThrownBy(() -> createImporter().importRows(openInput(HEADER + "1,c,m,1")))
                .hasMessageContainingAll("line 2", "--reject-late");
        assertThat(rejections).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "id,card,merchant,amount,fee|1,c,m,1,%s",
                "{}|{\"id\":1,\"card\":1,\"merchant\":1,\"amount\":1,\"fee\":%s}"
            })
    void stopsWhenAnAddedFieldIsInMajorUnits(String firstLine, String row) {
        appendCallback = () -> {
            fields.add(new Field("fee", FieldType.INT, false, false));
            appendCallback = () -> {};
        };
        String text = String.join("\n", firstLine, row.formatted("7.5"), row.formatted("7"), row.formatted("7.5"));
        assertThatThrownBy(() -> createImporter().importRows(openInput(text)))
                .hasMessageContainingAll("line 3", "--decimals fee=2", "1 applied");
    }

    @Test
    void countsARowThatWasStoredWithAGuardAsADuplicate() throws IOException {
        assertThat(importRefusedRow(new IngestCounts(0, 1, 0, 0), ErrorCode.IDENTITY_CONFLICT, ErrorCode.INVALID_INPUT))
                .containsExactly("none", "reverse", "authorize");
    }

    @Test
    void retriesARowWhoseComparisonWithAGuardHasNoOutcome() throws IOException {
        assertThat(importRefusedRow(
                        new IngestCounts(0, 1, 0, 0),
                        ErrorCode.IDENTITY_CONFLICT,
                        ErrorCode.OVERLOADED,
                        ErrorCode.IDENTITY_CONFLICT,
                        ErrorCode.INVALID_INPUT))
                .containsExactly("none", "reverse", "none", "reverse", "authorize");
    }

    /** Once the first row has expired, the second would take its id, and so be stored twice. */
    @Test
    void refusesDerivedIdsThatOmitTheTimeOfTheRows() {
        idColumnNames = List.of("merchant", "amount");
        Map<String, String> fieldsById = new HashMap<>();
        String csv = "time,card,merchant,amount\n2026-10-02T11:15:00Z,c,m,999\n2026-11-02T11:15:00Z,c,m,999";
        assertThatThrownBy(() -> importIntoMap(csv, fieldsById))
                .hasMessageContaining("line 2 has a time, so --id-from must include time");
        assertThat(fieldsById).isEmpty();
    }

    @Test
    void reportsTheConflictOfARowThatMatchesWithNoGuard() throws IOException {
        importRefusedRow(
                new IngestCounts(0, 0, 0, 1),
                ErrorCode.IDENTITY_CONFLICT,
                ErrorCode.IDENTITY_CONFLICT,
                ErrorCode.INVALID_INPUT);
        assertThat(rejections).containsExactly("2: IDENTITY_CONFLICT");
    }

    @Test
    void reportsAConflictWithoutWaitingForAWrongClock() throws IOException {
        decisions.add(new SchemaDescriptor.Decision("authorize", List.of()));
        ArrayDeque<VelocityException> refusals = new ArrayDeque<>(List.of(
                new VelocityException(ErrorCode.IDENTITY_CONFLICT, "conflict"), ClockDifferences.createRefusal(8000)));
        FileImporter importer = createImporter(_ -> refusals.isEmpty()
                ? CompletableFuture.completedFuture(DUPLICATE)
                : CompletableFuture.failedFuture(refusals.remove()));

        assertThat(importer.importRows(openInput(HEADER + "1,c,m,1"))).isEqualTo(new IngestCounts(0, 0, 0, 1));
        assertThat(rejections).singleElement().asString().contains("conflict", "the caller's clock");
    }

    @Test
    void reportsAConflictWithoutStoppingBeforeARestoreIsAccepted() throws IOException {
        importRefusedRow(
                new IngestCounts(0, 0, 0, 1),
                ErrorCode.IDENTITY_CONFLICT,
                ErrorCode.INVALID_INPUT,
                ErrorCode.RESTORE_NOT_ACCEPTED);
        assertThat(rejections).containsExactly("2: IDENTITY_CONFLICT");
    }

    @Test
    void neverReplacesTheDecisionOfAConflictingRow() throws IOException {
        decision = "authorize";
        assertThat(importRefusedRow(new IngestCounts(0, 0, 0, 1), ErrorCode.IDENTITY_CONFLICT))
                .containsExactly("authorize");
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

    /** Stores the events of one card as a cluster does that refuses the amount 90000. */
    private IngestCounts importIntoMap(String csv, Map<String, String> fieldsById) throws IOException {
        return createImporter(event -> {
                    String values = FieldSupport.EXTRACTION
                            .fieldValue("fields", Object.class, event)
                            .toString();
                    if (values.contains("90000")) {
                        return CompletableFuture.failedFuture(
                                new VelocityException(ErrorCode.INVALID_INPUT, "amount exceeds max"));
                    }
                    String stored = fieldsById.putIfAbsent(event.getId(), values);
                    return stored == null || stored.equals(values)
                            ? CompletableFuture.completedFuture(stored == null ? APPLIED : DUPLICATE)
                            : CompletableFuture.failedFuture(
                                    new VelocityException(ErrorCode.IDENTITY_CONFLICT, "conflict"));
                })
                .importRows(openInput(csv));
    }

    /** Answers the attempts of one row with {@code refusals} and then as duplicates, and returns their decisions. */
    private List<String> importRefusedRow(IngestCounts expectedCounts, ErrorCode... refusals) throws IOException {
        decisions.add(
                new SchemaDescriptor.Decision("refund", List.of(new Field("amount", FieldType.INT, true, false))));
        decisions.add(new SchemaDescriptor.Decision("reverse", List.of()));
        decisions.add(
                new SchemaDescriptor.Decision("authorize", List.of(new Field("limit", FieldType.INT, false, false))));
        ArrayDeque<ErrorCode> remainingRefusals = new ArrayDeque<>(List.of(refusals));
        List<String> sentDecisions = new ArrayList<>();
        FileImporter importer = createImporter(event -> {
            String name = FieldSupport.EXTRACTION.fieldValue("guard.decision", String.class, event);
            sentDecisions.add(name == null ? "none" : name);
            ErrorCode code = remainingRefusals.poll();
            return code == null
                    ? CompletableFuture.completedFuture(DUPLICATE)
                    : CompletableFuture.failedFuture(new VelocityException(code, code.name()));
        });
        assertThat(importer.importRows(openInput(HEADER + "1,c,m,1"))).isEqualTo(expectedCounts);
        return sentDecisions;
    }

    private FileImporter createImporter() {
        return createImporter(_ -> {
            appendCallback.run();
            return appendResult;
        });
    }

    private FileImporter createImporter(Function<Event, CompletableFuture<AppendResult>> appender) {
        return new FileImporter(
                appender,
                this::createSchema,
                new EventFormat(createSchema(), "s", new ValueFormat(times, integers, strings), decision),
                new ImportOptions(UTF_8, sourceNames, true, hasQuotes, hasTrailingSeparator, idColumnNames, 0),
                this);
    }

    private SchemaDescriptor createSchema() {
        return new SchemaDescriptor(
                fields.size(),
                List.of(new SchemaDescriptor.Stream("s", List.copyOf(fields), keys, List.of(), decisions)));
    }
}
