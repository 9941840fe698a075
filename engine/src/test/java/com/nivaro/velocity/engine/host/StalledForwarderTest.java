package com.nivaro.velocity.engine.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StalledForwarderTest {
    @Test
    void redirectsEachWriteOnceAndForwardsItWhenItReturns() {
        var group = new ShardGroup(Schema.parse("streams: {s: {fields: {card: string}, primary_key: card}}", "test"));
        group.receiver = group.shards.getLast();
        group.receiver.stallPercent = 40;

        for (String id : List.of("first", "second")) {
            long offset = group.receiver.states.getFirst().getOffset();
            group.sendAppend(id, "");
            assertThatThrownBy(() -> group.awaitAnswers(1)).hasFieldOrPropertyWithValue("code", ErrorCode.NOT_OWNER);
            group.receiver.responses.clear();

            group.sendAppend(id, "");
            group.awaitAnswers(1);
            assertThat(group.receiver.states.getFirst().getOffset()).isGreaterThan(offset);
        }
    }
}
