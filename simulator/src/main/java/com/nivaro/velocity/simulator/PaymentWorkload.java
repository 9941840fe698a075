package com.nivaro.velocity.simulator;

import com.nivaro.velocity.simulator.cluster.Scheduler;
import com.nivaro.velocity.simulator.history.Operation.PaymentWrite;
import com.nivaro.velocity.simulator.history.PaymentQuery;
import com.nivaro.velocity.simulator.history.PaymentQuery.AggregateQuery;
import com.nivaro.velocity.simulator.history.PaymentQuery.BindingQuery;
import com.nivaro.velocity.simulator.history.PaymentQuery.EventQuery;
import com.nivaro.velocity.simulator.history.PaymentQuery.FeedQuery;
import com.nivaro.velocity.simulator.history.PaymentQuery.KeyName;
import com.nivaro.velocity.simulator.history.PaymentQuery.ListingQuery;
import com.nivaro.velocity.simulator.history.PaymentQuery.OutcomeQuery;
import com.nivaro.velocity.simulator.history.PaymentQuery.StateQuery;
import com.nivaro.velocity.simulator.history.PaymentRequest;
import com.nivaro.velocity.simulator.history.PaymentRequest.Binding;
import com.nivaro.velocity.simulator.history.PaymentRequest.Charge;
import com.nivaro.velocity.simulator.history.PaymentRequest.Erasure;
import com.nivaro.velocity.simulator.history.PaymentRequest.Refund;
import com.nivaro.velocity.simulator.history.Response.PaymentEffect;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Traffic on the stream {@code payments}: charges, refunds, retries, erasures that race them, and reads of every kind of record. */
final class PaymentWorkload {
    static final String CARD_PREFIX = "<card-";

    /** Above the identities of {@link AccountWorkload}. */
    private static final int FIRST_IDENTITY = 2_000_000;

    private static final int MERCHANT_COUNT = 3;
    private static final int FULL_PAGE_LIMIT = 1000;

    private final SimulatedClients clients;
    private final Scheduler scheduler;
    private final PaymentReader reader;

    /** The cards that take new charges. */
    private final List<String> activeCards = new ArrayList<>();

    private final Set<String> erasedCards = new LinkedHashSet<>();
    private final List<Charge> charges = new ArrayList<>();
    private final List<Refund> refunds = new ArrayList<>();
    private int nextIdentity = FIRST_IDENTITY;
    private int activeCardCount = 3;
    private int erasurePercent = 4;
    private int maxNoteLength = 8;
    private boolean sendsCharges = true;
    private boolean readsCompositeKeys = true;

    PaymentWorkload(SimulatedClients clients) {
        this.clients = clients;
        scheduler = clients.getCluster().getScheduler();
        reader = new PaymentReader(clients);
    }

    PaymentReader getReader() {
        return reader;
    }

    Set<String> getErasedCards() {
        return erasedCards;
    }

    /** Sets how many cards take charges at a time, the share of the operations that erase one, and the size of the records. */
    void setMix(int newActiveCardCount, int newErasurePercent, int newMaxNoteLength) {
        maxNoteLength = newMaxNoteLength;
        activeCardCount = newActiveCardCount;
        erasurePercent = newErasurePercent;
    }

    void setSendsCharges(boolean sends) {
        sendsCharges = sends;
    }

    /** Below feature level 4, only a client tells the other partitions of an erasure, which these clients do not. */
    void setReadsCompositeKeys(boolean reads) {
        readsCompositeKeys = reads;
    }

    void startOperation(SplittableRandom random) {
        int choice = random.nextInt(100);
        if (charges.isEmpty() || (choice < 35 && sendsCharges)) {
            while (activeCards.size() < activeCardCount) {
                activeCards.add(createCard());
            }
            executeRequest(createCharge(activeCards.get(random.nextInt(activeCards.size())), random));
        } else if (choice < 60) {
            Charge charge = pickCharge(random);
            long amount = 1 + (random.nextLong(charge.amount()) >> random.nextInt(5));
            refunds.add(new Refund(nextIdentity++, charge, amount, createNote(random)));
            executeRefund(refunds.getLast());
        } else if (choice < 64) {
            executeRequest(pickCharge(random));
        } else if (choice < 68 && !refunds.isEmpty()) {
            executeRefund(refunds.get(random.nextInt(refunds.size())));
        } else if (choice < 68 + erasurePercent) {
            eraseCard(pickCharge(random).card());
        } else {
            reader.startRead(pickQuery(random), random.nextInt(4) == 0 ? 1000 : 0);
        }
    }

    /** Appends a charge for each of {@code cardCount} new cards, and erases each card once that is answered. */
    void chargeAndEraseCards(int cardCount, SplittableRandom random) {
        for (int count = 0; count < cardCount; count++) {
            Charge charge = createCharge(createCard(), random);
            clients.executeWrite(new PaymentWrite(charge), _ -> eraseCard(charge.card()));
        }
    }

    /** Returns queries that together read every record and aggregate. */
    List<PaymentQuery> listAllQueries() {
        Set<PaymentQuery> queries = new LinkedHashSet<>();
        for (Charge charge : charges) {
            queries.addAll(listQueries(charge));
        }
        refunds.forEach(refund -> queries.addAll(listQueries(refund)));
        if (!charges.isEmpty()) {
            IntStream.range(0, clients.getCluster().getLayout().getPartitionCount())
                    .forEach(partition ->
                            queries.add(new FeedQuery(clients.getCluster().findKey("key-", partition), 0, 0)));
        }
        return List.copyOf(queries);
    }

    /** No card is a part of another, or of any other stored text. */
    private String createCard() {
        return CARD_PREFIX + nextIdentity++ + ">";
    }

    private Charge createCharge(String card, SplittableRandom random) {
        charges.add(new Charge(
                nextIdentity++,
                card,
                "store-" + random.nextInt(MERCHANT_COUNT),
                1 + random.nextInt(10_000),
                createNote(random),
                random.nextBoolean()));
        return charges.getLast();
    }

    private String createNote(SplittableRandom random) {
        return random.ints(random.nextInt(maxNoteLength) + 1, 'a', 'z' + 1)
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString();
    }

    private void eraseCard(String card) {
        activeCards.remove(card);
        erasedCards.add(card);
        executeRequest(new Erasure(card, scheduler.getNowNanos()));
    }

    private void executeRequest(PaymentRequest request) {
        clients.executeWrite(new PaymentWrite(request), _ -> {});
    }

    private void executeRefund(Refund refund) {
        clients.executeWrite(new PaymentWrite(new Binding(refund)), response -> {
            if (response instanceof PaymentEffect) {
                executeRequest(refund);
            }
        });
    }

    /** Picks one of the last few charges, or an older one whose card is mostly not erased. */
    private Charge pickCharge(SplittableRandom random) {
        int range = random.nextInt(3) == 0 ? Math.min(charges.size(), 4) : charges.size();
        Charge charge = charges.get(charges.size() - 1 - random.nextInt(range));
        return erasedCards.contains(charge.card()) && random.nextInt(4) > 0 ? pickCharge(random) : charge;
    }

    private PaymentQuery pickQuery(SplittableRandom random) {
        Charge charge = pickCharge(random);
        int choice = random.nextInt(20);
        if (choice == 0) {
            return new FeedQuery(charge.card(), 0, 0);
        } else if (choice < 8) {
            return new ListingQuery(charge.card(), random.nextBoolean() ? FULL_PAGE_LIMIT : random.nextInt(2, 10));
        }
        List<PaymentQuery> queries = choice < 12 && !refunds.isEmpty()
                ? listQueries(refunds.get(random.nextInt(refunds.size())))
                : listQueries(charge);
        return queries.get(random.nextInt(queries.size()));
    }

    private List<PaymentQuery> listQueries(Charge charge) {
        List<PaymentQuery> queries = new ArrayList<>(List.of(
                new EventQuery(charge),
                new StateQuery(charge.card()),
                new ListingQuery(charge.card(), FULL_PAGE_LIMIT),
                new AggregateQuery(KeyName.CARD, charge),
                new AggregateQuery(KeyName.MERCHANT, charge)));
        if (readsCompositeKeys) {
            queries.add(new AggregateQuery(KeyName.MERCHANT_CARD, charge));
        }
        return queries;
    }

    private static List<PaymentQuery> listQueries(Refund refund) {
        return List.of(new OutcomeQuery(refund), new BindingQuery(refund));
    }
}
