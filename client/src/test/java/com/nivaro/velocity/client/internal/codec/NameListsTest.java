package com.nivaro.velocity.client.internal.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.SchemaDescriptor;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NameListsTest {
    @Test
    void abbreviatesTheNamesInTheMessageOfAnUnknownField() {
        List<SchemaDescriptor.Field> fields = IntStream.range(0, 1_000)
                .mapToObj(index ->
                        new SchemaDescriptor.Field("field_" + index, SchemaDescriptor.FieldType.STRING, false, false))
                .toList();
        FieldCodec codec = new FieldCodec("field", fields, List.of(), new ValueHasher("s", () -> {}));

        assertThatThrownBy(() -> codec.resolveValues(FieldValue.of("other", 1, null)))
                .message()
                .startsWith("unknown field 'other'")
                .hasSizeLessThan(400);
    }

    @Test
    void listsFewNamesInFullAndAbbreviatesMany() {
        assertThat(NameLists.formatNames(List.of("card", "amount"))).isEqualTo("[card, amount]");
        assertThat(NameLists.formatNames(Collections.nCopies(1_000, "n".repeat(64))))
                .hasSizeLessThan(300)
                .endsWith(", and 997 more]");
    }
}
