package com.nivaro.velocity.client.internal.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class NameListsTest {
    @Test
    void listsFewNamesInFullAndAbbreviatesMany() {
        assertThat(NameLists.formatNames(List.of("card", "amount"))).isEqualTo("[card, amount]");
        assertThat(NameLists.formatNames(Collections.nCopies(1_000, "n".repeat(64))))
                .hasSizeLessThan(300)
                .endsWith(", and 997 more]");
    }
}
