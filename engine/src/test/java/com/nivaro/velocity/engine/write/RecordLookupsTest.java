package com.nivaro.velocity.engine.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.engine.context.RecordBudget;
import com.nivaro.velocity.engine.host.PartitionStorage;
import com.nivaro.velocity.engine.host.TestStates;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.request.PreparedAppend;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Retries of small appends whose stored first answers are large. */
class RecordLookupsTest {
    private static final int WRITE_COUNT = 5000;
    private static final byte[] RECORD = new byte[Limits.MAX_EVENT_BYTES];

    private final RecordBudget budget = new RecordBudget();
    private final PartitionState state = TestStates.createState(0);
    private long loadedBytes;

    @AfterEach
    void closeState() {
        state.close();
    }

    @Test
    void loadsRecordsOnlyAsEarlierWritesAreApplied() {
        RecordBudget.Account account = budget.openAccount();
        RecordLookups lookups = createLookups(account);
        IntStream.range(0, WRITE_COUNT).forEach(index -> lookups.addWrite(createRetry(index)));

        for (int appliedCount = 0; appliedCount < WRITE_COUNT; ) {
            loadedBytes = 0;
            List<PendingWrite> writes = drainLookups(lookups);
            assertThat(loadedBytes).isBetween(1L, RecordBudget.LIMIT_BYTES + (2 << 20));
            writes.forEach(write -> account.addBytes(-write.budgetBytes));
            appliedCount += writes.size();
        }
    }

    @Test
    void servesOtherPartitionsWhileOneCannotCommit() {
        RecordBudget.Account stalledAccount = budget.openAccount();
        RecordLookups stalled = createLookups(stalledAccount);
        IntStream.range(0, WRITE_COUNT).forEach(index -> stalled.addWrite(createRetry(index)));
        drainLookups(stalled);
        RecordLookups other = createLookups(budget.openAccount());
        IntStream.range(0, 100).forEach(index -> other.addWrite(createRetry(index)));

        int servedCount = drainLookups(other).size();
        assertThat(servedCount).isBetween(1, 10);

        stalledAccount.close();
        assertThat(drainLookups(other)).hasSize(100 - servedCount);
    }

    private static List<PendingWrite> drainLookups(RecordLookups lookups) {
        List<PendingWrite> writes = new ArrayList<>();
        do {
            for (PendingWrite write = lookups.pollCompleted(); write != null; write = lookups.pollCompleted()) {
                writes.add(write);
            }
            lookups.poll(0);
        } while (lookups.hasCompleted());
        return writes;
    }

    /** The storage has every record, and answers at once. */
    @SuppressWarnings("unchecked")
    private RecordLookups createLookups(RecordBudget.Account account) {
        InvocationHandler handler = (_, method, arguments) -> {
            int keyCount = ((List<?>) arguments[0]).size();
            if (method.getName().equals("queryRecordFilter")) {
                boolean[] matches = new boolean[keyCount];
                Arrays.fill(matches, true);
                return matches;
            }
            loadedBytes += (long) keyCount * RECORD.length;
            ((Consumer<List<byte[]>>) arguments[1]).accept(Collections.nCopies(keyCount, RECORD));
            return null;
        };
        Object storage =
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {PartitionStorage.class}, handler);
        return new RecordLookups(state, (PartitionStorage) storage, account);
    }

    private PendingWrite createRetry(int index) {
        ByteWriter identity = new ByteWriter();
        PackedText.write(identity, "e" + index);
        PackedText.write(identity, "card");
        PreparedAppend append = new PreparedAppend(
                TestStates.SCHEMA.getStreams().getFirst(),
                RecordKeys.createEventKey(0, identity.getArray(), 0, identity.getSize()),
                0,
                new byte[0],
                true,
                null,
                state.getTimeSteps().getHorizon());
        return new PendingWrite(new Request(ByteWriter::new, 1, 0), append, identity.getSize(), false);
    }
}
