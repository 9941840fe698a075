package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/** Creates events of stream 0 with rising offsets, a card and one string field. */
final class TestEvents {
    private final SplittableRandom random = new SplittableRandom(1);
    private long offset;

    static byte[] encodeUuid(long number) {
        SplittableRandom bits = new SplittableRandom(number);
        ByteWriter text = new ByteWriter();
        PackedText.write(text, new UUID(bits.nextLong(), bits.nextLong()).toString());
        return text.toByteArray();
    }

    TestRecord createEvent(long card, long fieldValue, long time) {
        byte[] key = new ByteWriter()
                .writeByte(0)
                .writeBytes(encodeUuid(random.nextLong()))
                .writeBytes(encodeUuid(card))
                .toByteArray();
        return createEvent(key, fieldValue, time);
    }

    TestRecord createEvent(byte[] key, long fieldValue, long time) {
        ByteWriter value =
                new ByteWriter().writeByte(1).writeVarLong(time).writeVarLong(1).writeVarLong(++offset);
        return new TestRecord(
                key, value.writeVarLong(3).writeBytes(encodeUuid(~fieldValue)).toByteArray());
    }

    /** Returns events whose cards are the {@code cardCount} numbers from {@code firstCard}, in turn. */
    List<TestRecord> createEvents(int count, long firstCard, int cardCount, long time) {
        return IntStream.range(0, count)
                .mapToObj(index -> createEvent(firstCard + index % cardCount, 0, time))
                .toList();
    }

    static TestRecord raiseConflictTime(TestRecord event, long conflictTime) {
        return new TestRecord(event.key(), EventRecord.decode(event.value()).encodeWithConflictTime(conflictTime));
    }
}
