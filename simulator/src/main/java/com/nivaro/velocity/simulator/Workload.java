package com.nivaro.velocity.simulator;

import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.frame.FeatureRequest;
import com.nivaro.velocity.simulator.cluster.Scheduler;
import com.nivaro.velocity.simulator.cluster.SimulatedCluster;
import com.nivaro.velocity.simulator.history.Operation;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Operation.ExcludingAppend;
import com.nivaro.velocity.simulator.history.Operation.ExpiringAppend;
import com.nivaro.velocity.simulator.history.Operation.Read;
import com.nivaro.velocity.simulator.history.Operation.ReadAggregates;
import com.nivaro.velocity.simulator.history.Operation.ReadEvent;
import com.nivaro.velocity.simulator.history.Operation.Refund;
import com.nivaro.velocity.simulator.history.Response;
import com.nivaro.velocity.simulator.history.Response.Aggregates;
import com.nivaro.velocity.simulator.history.Response.Answer;
import com.nivaro.velocity.simulator.history.Response.Appended;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Random traffic on few keys, so that operations contend: charges, retries, conflicts, racing refunds and reads. */
final class Workload {
    private static final int CARD_COUNT = 8;
    private static final int MERCHANT_COUNT = 4;
    private static final long READ_TIMEOUT_MILLIS = 150;
    private static final int[] FEATURES_TIMEOUTS_MILLIS = {0, 3, 15, 100};

    private final SimulatedClients clients;
    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final List<Append> charges = new ArrayList<>();
    private final List<Refund> refunds = new ArrayList<>();
    private @Nullable Runnable companionOperation;
    private boolean runsOnlyCompanion;
    private int nextIdentity;
    private @Nullable Position lastPosition;

    Workload(SimulatedClients clients, SplittableRandom random) {
        this.clients = clients;
        this.random = random;
        scheduler = clients.getCluster().getScheduler();
    }

    /** Schedules {@code count} operations at random instants within {@code durationNanos}. */
    void scheduleOperations(int count, long durationNanos) {
        for (int index = 0; index < count; index++) {
            scheduler.schedule(random.nextLong(durationNanos), this::startOperation);
        }
    }

    /** Sets what starts together with each scheduled operation, and so meets the same faults. */
    void setCompanionOperation(@Nullable Runnable operation) {
        companionOperation = operation;
    }

    /** Leaves the stream {@code transactions} empty. */
    void disableOwnOperations() {
        runsOnlyCompanion = true;
    }

    /** Returns a new charge whose time the owner assigns. */
    Append createCharge(String card, String merchant, long amount) {
        return new Append(nextIdentity++, card, merchant, amount, Append.NO_TIME);
    }

    Refund createRefund(Append charge, long amount) {
        return new Refund(nextIdentity++, charge.card(), charge.id(), amount);
    }

    /** Sends the decision that schema changes drop. Every partition must have applied such a change. */
    void startDroppedDecision() {
        Append charge = pickRecent(charges);
        reuseRefusedKey(new Refund(nextIdentity++, charge.card(), charge.id(), 1, true));
    }

    private void startOperation() {
        if (companionOperation != null) {
            companionOperation.run();
        }
        if (runsOnlyCompanion) {
            return;
        }
        int choice = charges.isEmpty() ? 0 : random.nextInt(100);
        if (choice < 35) {
            appendCharge(createRandomCharge());
        } else if (choice < 42) {
            Append charge = pickRecent(charges);
            long amount = charge.amount() + random.nextInt(2);
            appendCharge(new Append(charge.id(), charge.card(), charge.merchant(), amount, charge.time()));
        } else if (choice < 52) {
            Append charge = pickRecent(charges);
            for (int count = 1 + random.nextInt(2); count > 0; count--) {
                refunds.add(createRefund(charge, 1 + random.nextLong(charge.amount())));
                clients.executeRefund(refunds.getLast(), response -> reuseToken(charge, response));
            }
        } else if (choice < 58 && !refunds.isEmpty()) {
            Refund refund = pickRecent(refunds);
            Append charge = pickRecent(charges);
            Refund conflicting = new Refund(refund.idempotencyKey(), charge.card(), charge.id(), refund.amount());
            clients.executeRefund(random.nextBoolean() ? refund : conflicting, _ -> {});
        } else if (choice < 60) {
            reuseExpiringId(pickRecent(charges).card());
        } else if (choice < 61) {
            Append charge = pickRecent(charges);
            reuseRefusedKey(new Refund(nextIdentity++, charge.card(), charge.id(), 0));
        } else {
            readBack(pickRecent(charges), List.of());
        }
    }

    /** Sends a decision that is refused, and then a valid one for any card with the same idempotency key. */
    private void reuseRefusedKey(Refund refused) {
        clients.executeRefund(refused, _ -> {
            Append charge = pickRecent(charges);
            clients.executeRefund(new Refund(refused.idempotencyKey(), charge.card(), charge.id(), 1), _ -> {});
        });
    }

    /** Sends a second event for an id twice, around the time at which the first event expires. */
    private void reuseExpiringId(String card) {
        int id = nextIdentity++;
        long retentionNanos = SimulatedCluster.RETENTION_MILLIS * Scheduler.MILLISECOND;
        clients.executeWrite(new ExpiringAppend(id, card, Scheduler.toWallMillis(scheduler.getNowNanos())), _ -> {});
        scheduler.schedule(random.nextLong(retentionNanos), () -> {
            ExpiringAppend second = new ExpiringAppend(id, card, Scheduler.toWallMillis(scheduler.getNowNanos()));
            clients.executeWrite(second, _ -> {});
            scheduler.schedule(random.nextLong(retentionNanos), () -> clients.executeWrite(second, _ -> {}));
        });
    }

    private Append createRandomCharge() {
        long nowMillis = Scheduler.toWallMillis(scheduler.getNowNanos());
        long time = switch (random.nextInt(40)) {
            case 0 -> nowMillis + SimulatedCluster.LONG_WINDOW_MILLIS;
            case 1, 2, 3, 4, 5, 6, 7, 8, 9, 10 -> Append.NO_TIME;
            default -> nowMillis + random.nextLong(-900, 200);
        };
        String card = "400000000000000" + random.nextInt(CARD_COUNT);
        String merchant = "merchant-" + random.nextInt(MERCHANT_COUNT);
        charges.add(new Append(nextIdentity++, card, merchant, 1 + random.nextInt(10_000), time));
        return charges.getLast();
    }

    private void appendCharge(Append charge) {
        clients.executeWrite(selectOptions(charge), response -> {
            if (response instanceof Appended && random.nextInt(4) == 0) {
                readBack(charge, List.of());
            } else {
                reuseToken(charge, response);
            }
        });
    }

    /** A third of the ids always have the feature set, and another third mix it with {@code exclude_current}. */
    private Operation.Write selectOptions(Append charge) {
        if (random.nextBoolean()) {
            return charge.id() % 3 == 0
                    ? charge
                    : new Operation.FeatureAppend(
                            charge, FEATURES_TIMEOUTS_MILLIS[charge.id() % FEATURES_TIMEOUTS_MILLIS.length]);
        }
        return charge.id() % 3 == 1
                ? new Operation.FeatureAppend(charge, FeatureRequest.DEFAULT_TIMEOUT_MILLIS)
                : new ExcludingAppend(charge);
    }

    /** Sometimes reads a key of {@code charge} with the token of any kind of answer, alone or merged with the last. */
    private void reuseToken(Append charge, Response response) {
        if (response instanceof Answer answer && random.nextInt(3) == 0) {
            Position position = answer.position();
            readBack(
                    charge,
                    lastPosition != null && lastPosition.partition() != position.partition() && random.nextInt(4) == 0
                            ? List.of(lastPosition, position)
                            : List.of(position));
            lastPosition = position;
        }
    }

    private void readBack(Append charge, List<Position> minPositions) {
        long maxStalenessMillis = random.nextBoolean() ? 0 : 1 + random.nextLong(1L << random.nextInt(2, 12));
        Bounds bounds = new Bounds(maxStalenessMillis, minPositions, random.nextInt(3) == 0);
        Read read = switch (random.nextInt(5)) {
            case 0, 1 -> new ReadAggregates(false, charge.card(), bounds);
            case 2, 3 -> new ReadAggregates(true, charge.merchant(), bounds);
            default -> new ReadEvent(charge.id(), charge.card(), bounds);
        };
        clients.sendAttempt(read, clients.pickNodeId(read), READ_TIMEOUT_MILLIS, response -> {
            if (response instanceof Aggregates answer && random.nextBoolean()) {
                repeatOnEveryReplica((ReadAggregates) read, answer.position());
            } else {
                reuseToken(charge, response);
            }
        });
    }

    /** Only the token keeps a lagging replica from answering these reads. */
    private void repeatOnEveryReplica(ReadAggregates read, Position position) {
        Read repeated = new ReadAggregates(read.isMerchant(), read.key(), new Bounds(4_000, List.of(position)));
        clients.listHolders(read)
                .forEach(node -> clients.sendAttempt(repeated, node.getId(), READ_TIMEOUT_MILLIS, _ -> {}));
    }

    /** Picks one of the last few elements in most cases, and any element otherwise. */
    private <T> T pickRecent(List<T> elements) {
        int range = random.nextInt(4) == 0 ? elements.size() : Math.min(elements.size(), 4);
        return elements.get(elements.size() - 1 - random.nextInt(range));
    }
}
