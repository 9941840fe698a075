package com.nivaro.velocity.engine.host;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.window.WindowStore;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A full table would take 24 GiB, so the test overwrites the record count of a small one. */
class FullWindowTableTest {
    private final ShardGroup group = new ShardGroup(Schema.parse("""
            streams:
              charges:
                fields: {card: string}
                primary_key: card
                aggregates: {card: {count_5m: {function: count, window: 5m}}}
            """, "test"));

    @AfterEach
    void closeShards() {
        group.shards.forEach(host -> host.shard.close());
    }

    @Test
    void refusesWritesUntilTheTableHasRoom() throws ReflectiveOperationException {
        appendEvent("first");
        Object pool = findRecordPool();
        Field recordCount = findField(pool, "recordCount");

        recordCount.setInt(pool, 1 << 30);
        assertThatThrownBy(() -> {
                    // The table is measured when log time advances.
                    appendEvent("second");
                    appendEvent("third");
                })
                .hasMessageContaining("a window table of the partition has 24 GiB of keys");

        recordCount.setInt(pool, 1);
        group.runTicks(60_000);
        appendEvent("fourth");
    }

    private void appendEvent(String id) {
        group.runTicks(2_000);
        group.receiver.responses.clear();
        group.sendAppend(id, "");
        group.awaitAnswers(1);
    }

    private Object findRecordPool() throws ReflectiveOperationException {
        Object value = group.receiver.states.getFirst();
        for (String name : List.of("components", "windows", "currentWindows")) {
            value = findField(value, name).get(value);
        }
        Method listKeyTables = WindowStore.class.getDeclaredMethod("listKeyTables");
        listKeyTables.setAccessible(true);
        Object columns = findField(((KeyWindows[]) value)[0], "columns").get(((KeyWindows[]) value)[0]);
        Object table =
                ((List<?>) listKeyTables.invoke(findField(columns, "store").get(columns))).getFirst();
        return findField(table, "records").get(table);
    }

    private static Field findField(Object instance, String name) throws NoSuchFieldException {
        Field field = instance.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
