package com.nivaro.velocity.simulator;

import com.nivaro.velocity.simulator.cluster.Scheduler;
import com.nivaro.velocity.simulator.history.AccountRequest;
import com.nivaro.velocity.simulator.history.AccountRequest.CardBlock;
import com.nivaro.velocity.simulator.history.AccountRequest.Charge;
import com.nivaro.velocity.simulator.history.AccountRequest.Reversal;
import com.nivaro.velocity.simulator.history.Operation.AccountRead;
import com.nivaro.velocity.simulator.history.Operation.AccountWrite;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.Bounds;
import com.nivaro.velocity.simulator.history.Response;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Traffic on the stream {@code accounts}: charges under two limits, reversals that race them, blocks, and reads of local keys. */
final class AccountWorkload {
    /** Above the identities of {@link Workload}. */
    private static final int FIRST_IDENTITY = 1_000_000;

    private static final long READ_TIMEOUT_MILLIS = 150;

    private final SimulatedClients clients;
    private final Scheduler scheduler;
    private final List<Charge> charges = new ArrayList<>();
    private final Set<AccountRequest> unansweredRequests = new LinkedHashSet<>();
    private int nextIdentity = FIRST_IDENTITY;

    AccountWorkload(SimulatedClients clients) {
        this.clients = clients;
        scheduler = clients.getCluster().getScheduler();
    }

    Charge createCharge(String account, String card, long amount, long time, long cardLimit, long accountLimit) {
        charges.add(
                new Charge(nextIdentity++, account, card, "shop-" + amount % 3, amount, time, cardLimit, accountLimit));
        return charges.getLast();
    }

    Reversal createReversal(Charge charge, long amount) {
        return new Reversal(nextIdentity++, charge.account(), charge.id(), amount);
    }

    /** Retries {@code request} until its outcome is definite. */
    void executeRequest(AccountRequest request, Consumer<Response> callback) {
        unansweredRequests.add(request);
        clients.executeWrite(new AccountWrite(request), response -> {
            if (response instanceof Response.AccountOutcome) {
                unansweredRequests.remove(request);
            }
            callback.accept(response);
        });
    }

    void startOperation(SplittableRandom random) {
        int choice = charges.isEmpty() ? 0 : random.nextInt(100);
        Charge charge = choice < 45
                ? createRandomCharge(random)
                : charges.get(charges.size() - 1 - random.nextInt(Math.min(charges.size(), 6)));
        if (choice < 8) {
            executeRequest(createReversal(charge, charge.amount()), _ -> {});
        }
        if (choice < 50) {
            executeRequest(charge, _ -> {});
        } else if (choice < 68) {
            executeRequest(createReversal(charge, 1 + random.nextLong(charge.amount())), _ -> {});
        } else if (choice < 74) {
            executeRequest(
                    new CardBlock(nextIdentity++, charge.account(), charge.card(), random.nextInt(3) == 0), _ -> {});
        } else {
            AccountRead read = createRead(
                    charge, random.nextInt(AccountRead.MERCHANT), new Bounds(random.nextInt(2) * 1000L, List.of()));
            clients.sendAttempt(read, clients.pickNodeId(read), READ_TIMEOUT_MILLIS, _ -> {});
        }
    }

    /** An earlier attempt of a charge that was refused as too late may still have been stored, and then replays now. */
    void repeatRefusedRequests() {
        List.copyOf(unansweredRequests).forEach(request -> executeRequest(request, _ -> {}));
    }

    /** Reads every key on every replica. */
    void readAllKeys() {
        Set<AccountRead> reads = new LinkedHashSet<>();
        for (Charge charge : charges) {
            for (int keyIndex = 0; keyIndex <= AccountRead.MERCHANT; keyIndex++) {
                reads.add(createRead(charge, keyIndex, Bounds.LINEARIZABLE));
            }
        }
        reads.forEach(read -> clients.listHolders(read).forEach(node -> clients.execute(read, node.getId(), _ -> {})));
    }

    private Charge createRandomCharge(SplittableRandom random) {
        long time = random.nextBoolean()
                ? Append.NO_TIME
                : Scheduler.toWallMillis(scheduler.getNowNanos()) + random.nextLong(-400, 200);
        return createCharge(
                "account-" + random.nextInt(2),
                "card-" + random.nextInt(2),
                1 + random.nextInt(100),
                time,
                random.nextLong(50, 600),
                random.nextLong(200, 1200));
    }

    private static AccountRead createRead(Charge charge, int keyIndex, Bounds bounds) {
        List<String> values = List.of(charge.account(), charge.card(), charge.merchant());
        return new AccountRead(
                keyIndex,
                keyIndex == AccountRead.MERCHANT ? List.of(charge.merchant()) : values.subList(0, keyIndex + 1),
                bounds);
    }
}
