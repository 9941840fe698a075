package com.nivaro.velocity.fuzz;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** What the targets share: a schema, a layout, and an input format for sequences of messages. */
public final class Inputs {
    public static final String SCHEMA_TEXT = """
            streams:
              transactions:
                fields: {card: string, merchant: string, amount: int, online: {type: bool, optional: true}}
                mutable_fields: {refunded: {type: int, default: 0}}
                primary_key: card
                local_keys: {visit: [card, merchant]}
                state: {note: {type: string, default: x}, visits: {type: int, default: 0, key: visit}}
                composite_keys: {pair: [card, merchant]}
                aggregates:
                  card: {count: {function: count, window: 1s}, spend: {function: sum, field: amount, window: 30d}}
                  merchant: {count: {function: count, window: 5m}, spend: {function: sum, field: amount, window: 5m}}
                  pair:
                    largest: {function: max, field: amount, window: day, time_zone: UTC}
                    cards: {function: count_distinct, field: card, window: 1h, cap: 2}
                    first_merchant: {function: first, field: merchant, window: lifetime}
                    refunded: {function: avg, field: refunded, window: 1m, where: event.amount > 5}
                  visit:
                    open: {function: sum, value: event.amount - event.refunded, window: 1m, where: outcome.approved}
                    last_time: {function: last, field: time, window: 1h}
                decisions:
                  refund:
                    target: event
                    parameters: {amount: int}
                    update: {refunded: "event.refunded + params.amount"}
                  authorize:
                    target: append
                    parameters: {limit: int}
                    require: [{condition: "aggregates.spend + event.amount <= params.limit", reason: over_limit}]
                    update: {note: "state.note + event.merchant"}
                  reset: {target: key, update: {note: "''"}}
                  visit: {target: key, key: visit, update: {visits: "state.visits + aggregates.visit.open"}}
                  cancel: {target: event, if_missing: reject_event, update: {visits: "0"}}
            """;
    public static final Schema SCHEMA = Schema.parse(SCHEMA_TEXT, "fuzz");

    /** No target opens a socket. */
    public static final ClusterLayout LAYOUT = new ClusterLayout(
            new UUID(0, 1),
            1,
            List.of(
                    new NodeAddress(1, "a", "127.0.0.1", 1),
                    new NodeAddress(2, "b", "127.0.0.1", 2),
                    new NodeAddress(3, "c", "127.0.0.1", 3)));

    private static final int REST_OF_INPUT = 255;

    private Inputs() {}

    /** Splits any input into non-empty messages, each preceded by its {@code u8} length. */
    public static List<byte[]> splitMessages(byte[] input) {
        List<byte[]> messages = new ArrayList<>();
        ByteReader reader = new ByteReader(input);
        while (reader.getRemaining() > 1) {
            int length = reader.readByte();
            messages.add(reader.readBytes(
                    length == REST_OF_INPUT ? reader.getRemaining() : Math.clamp(length, 1, reader.getRemaining())));
        }
        return messages;
    }

    public static byte[] joinMessages(ByteWriter... messages) {
        ByteWriter input = new ByteWriter();
        for (ByteWriter message : messages) {
            input.writeByte(message.getSize()).writeBytes(message.toByteArray());
        }
        return input.toByteArray();
    }

    /** Starts a message with bytes that have these values. */
    public static ByteWriter encodeBytes(int... values) {
        ByteWriter writer = new ByteWriter();
        for (int value : values) {
            writer.writeByte(value);
        }
        return writer;
    }

    public static ByteWriter writeTexts(ByteWriter writer, String... texts) {
        for (String text : texts) {
            PackedText.write(writer, text);
        }
        return writer;
    }

    /** Writes the body of an append with a merchant and an amount. */
    public static ByteWriter writeAppend(ByteWriter writer, String id, String card) {
        writeTexts(writer.writeByte(0).writeByte(0), id, card);
        return writeTexts(writer.writeByte(3), "merchant").writeByte(4).writeSignedVarLong(700);
    }

    /** Writes the body of a refund of event {@code e1} on card {@code 4000}. */
    public static ByteWriter writeRefund(ByteWriter writer) {
        writeTexts(writer.writeByte(0).writeByte(0), "r1", "4000");
        return writeTexts(writer.writeBoolean(true), "e1").writeByte(0).writeSignedVarLong(300);
    }
}
