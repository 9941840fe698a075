package com.nivaro.velocity.simulator.history;

import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.protocol.frame.AppendAnswer;
import com.nivaro.velocity.protocol.frame.AppendBody;
import com.nivaro.velocity.protocol.frame.DecisionAnswer;
import com.nivaro.velocity.protocol.frame.DecisionRequestBody;
import com.nivaro.velocity.protocol.frame.EncodedOutcome;
import com.nivaro.velocity.simulator.history.AccountRequest.CardBlock;
import com.nivaro.velocity.simulator.history.AccountRequest.Charge;
import com.nivaro.velocity.simulator.history.AccountRequest.Reversal;
import com.nivaro.velocity.simulator.history.Operation.AccountRead;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Response.AccountOutcome;
import java.util.List;
import java.util.Optional;

/** The part of {@link WireFormat} for the stream {@code accounts}. */
final class AccountWireFormat {
    private static final int STREAM = 3;
    private static final int AUTHORIZE = 0;
    private static final int REVERSE = 1;
    private static final int BLOCK_CARD = 2;
    private static final int CARD_FIELD = 1;
    private static final int MERCHANT_FIELD = 2;
    private static final int AMOUNT_FIELD = 3;

    private AccountWireFormat() {}

    static void writeRequest(AccountRequest request, ByteWriter writer) {
        switch (request) {
            case Charge charge -> {
                long time = charge.time() == Append.NO_TIME ? AppendBody.NO_TIME : charge.time();
                writeIdentity(charge, AppendBody.beginBody(writer, STREAM, time, false, true));
                AppendBody.writeDecision(
                        AppendBody.writeTime(writer, time),
                        AUTHORIZE,
                        writeNumber(1, charge.accountLimit(), writeNumber(0, charge.cardLimit(), new ByteWriter())));
                PackedText.write(writer.writeVarLong(2L * CARD_FIELD + 1), charge.card());
                PackedText.write(writer.writeVarLong(2L * MERCHANT_FIELD + 1), charge.merchant());
                writeNumber(AMOUNT_FIELD, charge.amount(), writer);
            }
            case Reversal reversal -> {
                writeIdentity(reversal, DecisionRequestBody.beginBody(writer, STREAM, REVERSE));
                PackedText.write(
                        DecisionRequestBody.beginEventId(writer, true), WireFormat.formatIdentity(reversal.chargeId()));
                writeNumber(0, reversal.amount(), writer);
            }
            case CardBlock block -> {
                writeIdentity(block, DecisionRequestBody.beginBody(writer, STREAM, BLOCK_CARD));
                PackedText.write(DecisionRequestBody.beginLocalFields(writer, 1), block.card());
                writeNumber(0, block.isBlocked() ? 1 : 0, writer);
            }
        }
    }

    static void writeRead(AccountRead read, ByteWriter writer) {
        writer.writeVarLong(STREAM).writeVarLong(read.keyIndex()).writeByte(0);
        read.values().forEach(value -> PackedText.write(writer, value));
    }

    static AccountOutcome readOutcome(AccountRequest request, int partition, ByteReader reader) {
        DecisionAnswer answer = DecisionAnswer.read(reader, partition);
        if (request instanceof Charge) {
            AppendAnswer.read(reader, partition);
            reader.readList(in -> Optional.ofNullable(AggregateValues.read(in)));
        }
        EncodedOutcome outcome = answer.outcome();
        return new AccountOutcome(
                outcome.position(),
                outcome.time(),
                answer.isReplayed(),
                outcome.reason(),
                WireFormat.readFields(outcome.state()));
    }

    static List<Optional<?>> readValues(ByteReader reader) {
        List<Optional<?>> values = reader.readList(in -> Optional.ofNullable(AggregateValues.read(in)));
        // The read does not ask for the offsets of sources.
        reader.readCount();
        return values;
    }

    private static void writeIdentity(AccountRequest request, ByteWriter writer) {
        PackedText.write(writer, WireFormat.formatIdentity(request.id()));
        PackedText.write(writer, request.account());
    }

    private static ByteWriter writeNumber(int fieldId, long value, ByteWriter writer) {
        return writer.writeVarLong(2L * fieldId).writeSignedVarLong(value);
    }
}
