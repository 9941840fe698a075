package com.nivaro.velocity.simulator.history;

import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Refund;
import com.nivaro.velocity.simulator.history.Response.Appended;
import com.nivaro.velocity.simulator.history.Response.Decided;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Records every exchange, and checks at once the invariants that concern a single instant. */
public final class History {
    private record LoggedIdentity(int partition, long epoch, int identity) {}

    private record PartitionEpoch(int partition, long epoch) {}

    private final List<Exchange> exchanges = new ArrayList<>();
    private final Map<LoggedIdentity, Integer> durableZoneMasks = new HashMap<>();
    private final Map<LoggedIdentity, Long> logIndexes = new HashMap<>();
    private final Map<Integer, Long> acknowledgedIndexes = new HashMap<>();
    private final Map<PartitionEpoch, Integer> ownerNodeIds = new HashMap<>();

    /** Returns the exchanges in the order of their answers. */
    public List<Exchange> getExchanges() {
        return Collections.unmodifiableList(exchanges);
    }

    /** Returns the number of epochs that had an owner, over all partitions. */
    public int getOwnershipCount() {
        return ownerNodeIds.size();
    }

    /** Returns the highest log index that holds an acknowledged write. */
    public long getAcknowledgedIndex(int partition) {
        return acknowledgedIndexes.getOrDefault(partition, 0L);
    }

    public void addExchange(Exchange exchange) {
        exchanges.add(exchange);
        Append append = exchange.operation().findAppend();
        if (append != null && exchange.response() instanceof Appended answer) {
            checkDurability(append.id(), answer.original(), exchange);
        } else if (exchange.operation() instanceof Refund refund && exchange.response() instanceof Decided answer) {
            checkDurability(refund.idempotencyKey(), answer.position(), exchange);
        } else if (exchange.operation() instanceof Operation.AccountWrite write
                && exchange.response() instanceof Response.AccountOutcome answer) {
            checkDurability(write.request().id(), answer.position(), exchange);
        } else if (exchange.response() instanceof Response.PaymentEffect answer) {
            switch (((Operation.PaymentWrite) exchange.operation()).request()) {
                case PaymentRequest.Charge charge -> checkDurability(charge.id(), answer.position(), exchange);
                case PaymentRequest.Refund refund -> checkDurability(refund.id(), answer.position(), exchange);
                default -> {}
            }
        }
    }

    public void addDurableEntry(int zoneIndex, int partition, LogEntry entry) {
        WireFormat.forEachIdentity(entry.payload(), identity -> {
            LoggedIdentity logged = new LoggedIdentity(partition, entry.epoch(), identity);
            durableZoneMasks.merge(logged, 1 << zoneIndex, (left, right) -> left | right);
            logIndexes.merge(logged, entry.index(), Math::min);
        });
    }

    /** A rollback of two disks makes epochs repeat. */
    public void forgetOwners() {
        ownerNodeIds.clear();
    }

    public void addOwner(PartitionOwner owner) {
        Integer earlier = ownerNodeIds.put(new PartitionEpoch(owner.partition(), owner.epoch()), owner.nodeId());
        Invariant.P6_ONE_OWNER_PER_EPOCH.check(
                earlier == null || earlier == owner.nodeId(), "the epoch had another owner", owner);
    }

    private void checkDurability(int identity, Position position, Exchange exchange) {
        LoggedIdentity logged = new LoggedIdentity(position.partition(), position.epoch(), identity);
        acknowledgedIndexes.merge(position.partition(), logIndexes.getOrDefault(logged, 0L), Math::max);
        Invariant.P2_DURABLE_IN_TWO_ZONES.check(
                Integer.bitCount(durableZoneMasks.getOrDefault(logged, 0)) >= 2,
                "acknowledged before two zones had synced it",
                exchange);
    }
}
