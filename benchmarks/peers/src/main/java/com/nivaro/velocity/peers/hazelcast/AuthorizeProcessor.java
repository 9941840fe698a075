package com.nivaro.velocity.peers.hazelcast;

import com.hazelcast.map.EntryProcessor;
import com.hazelcast.nio.ObjectDataInput;
import com.hazelcast.nio.ObjectDataOutput;
import com.hazelcast.nio.serialization.IdentifiedDataSerializable;
import com.nivaro.velocity.testkit.peer.PeerClient.Charge;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/** Returns the count and the spend. It is deterministic, so the backup runs it too instead of receiving the value. */
@SuppressWarnings("serial") // EntryProcessor extends Serializable, but Java serialization is not used.
final class AuthorizeProcessor implements EntryProcessor<Long, CardWindow, long[]>, IdentifiedDataSerializable {
    private static final Charge NO_CHARGE = new Charge(new UUID(0, 0), 0, 0, 0, 0);

    private Charge charge;

    AuthorizeProcessor() {
        this(NO_CHARGE);
    }

    AuthorizeProcessor(Charge charge) {
        this.charge = charge;
    }

    @Override
    public long[] process(Map.Entry<Long, CardWindow> entry) {
        CardWindow window = Objects.requireNonNullElseGet(entry.getValue(), CardWindow::new);
        window.addCharge(charge);
        entry.setValue(window);
        return new long[] {window.getCount(), window.getSpend()};
    }

    @Override
    public int getFactoryId() {
        return WireTypes.FACTORY_ID;
    }

    @Override
    public int getClassId() {
        return WireTypes.PROCESSOR_CLASS_ID;
    }

    @Override
    public void writeData(ObjectDataOutput output) throws IOException {
        output.writeLong(charge.id().getMostSignificantBits());
        output.writeLong(charge.id().getLeastSignificantBits());
        output.writeLong(charge.card());
        output.writeLong(charge.merchant());
        output.writeInt(charge.amount());
        output.writeLong(charge.timeMillis());
    }

    @Override
    public void readData(ObjectDataInput input) throws IOException {
        UUID id = new UUID(input.readLong(), input.readLong());
        charge = new Charge(id, input.readLong(), input.readLong(), input.readInt(), input.readLong());
    }
}
