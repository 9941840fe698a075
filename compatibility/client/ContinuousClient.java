import com.nivaro.velocity.client.*;
import com.nivaro.velocity.protocol.*;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Charges and refunds through one client until the standard input ends, and exits with status 1 at the first wrong answer.
 * It answers each input line with one line, after further cards have been completed. The argument is the list of servers.
 */
class ContinuousClient {
    static final String STREAM = "transactions";
    static final int THREAD_COUNT = 4;
    static final int CHARGES_PER_CARD = 10;
    static final int AMOUNT = 100;
    static final int CARDS_PER_INPUT_LINE = 20;
    static final long RETRY_TIMEOUT_NANOS = Duration.ofSeconds(60).toNanos();

    static final AtomicInteger nextCardIndex = new AtomicInteger();
    static final Map<String, UUID> approvedIdsByCard = new ConcurrentHashMap<>();
    static final Map<String, UUID> feedIdsByCard = new ConcurrentHashMap<>();
    static final Map<String, Token> tokensByCard = new ConcurrentHashMap<>();
    static volatile boolean isStopped;
    static VelocityClient client;

    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        client = VelocityClient.builder().servers(arguments[0]).zone("a").connect();
        Thread[] writers = new Thread[THREAD_COUNT];
        for (int index = 0; index < THREAD_COUNT; index++) {
            writers[index] = Thread.ofPlatform().start(() -> {
                while (!isStopped) {
                    chargeAndRefund("continuous-" + nextCardIndex.getAndIncrement());
                }
            });
        }
        OutcomePage page = readFeed(null);
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
        while (input.readLine() != null) {
            int targetCount = tokensByCard.size() + CARDS_PER_INPUT_LINE;
            while (tokensByCard.size() < targetCount) {
                Thread.sleep(10);
            }
            page = readFeed(page);
            System.out.println("completed_cards=" + tokensByCard.size());
        }
        isStopped = true;
        for (Thread writer : writers) {
            writer.join();
        }
        do {
            page = readFeed(page);
        } while (!page.outcomes().isEmpty());
        checkEqual("the approvals of the feed", approvedIdsByCard, feedIdsByCard);
        tokensByCard.keySet().parallelStream().forEach(ContinuousClient::verifyCard);
        client.close();
    }

    static void chargeAndRefund(String card) {
        Token token = null;
        for (int count = 1; count <= CHARGES_PER_CARD; count++) {
            AppendResult result = appendCharge(card, count);
            checkAggregates("card " + card, count, result.aggregates());
            token = result.getToken();
        }
        ReadOptions options = ReadOptions.DEFAULTS.withMinPosition(token);
        ReadResult merchant = callWithRetries(() -> client.read(STREAM, "merchant", card, options));
        checkAggregates("merchant " + card, CHARGES_PER_CARD, merchant.aggregates());
        DecisionResult refund = decideRefund(card, "first");
        checkEqual("the approval of the first refund of " + card, true, refund.approved());
        approvedIdsByCard.put(card, refund.decisionId());
        tokensByCard.put(card, token);
    }

    /** Repeats writes, and uses a token, that an earlier build or feature level may have answered. */
    static void verifyCard(String card) {
        ReadOptions options = ReadOptions.DEFAULTS.withMinPosition(tokensByCard.get(card));
        EventResult charge = callWithRetries(() -> client.readEvent(STREAM, card, "e1", options));
        checkEqual("the refunded amount of " + card, (long) AMOUNT, charge.event().fields().get("refunded"));
        checkEqual("the deduplication of " + card, true, appendCharge(card, CHARGES_PER_CARD).isDuplicate());
        checkEqual("the decision id of " + card, approvedIdsByCard.get(card), decideRefund(card, "first").decisionId());
        checkEqual("the approval of a second refund of " + card, false, decideRefund(card, "second").approved());
    }

    static AppendResult appendCharge(String card, int number) {
        Event event = Event.withId("e" + number).with("card", card).with("merchant", card).with("amount", AMOUNT);
        return callWithRetries(() -> client.append(STREAM, event));
    }

    static DecisionResult decideRefund(String card, String keySuffix) {
        DecisionRequest request =
                DecisionRequest.of("refund", card + "/" + keySuffix, card).withEventId("e1").with("amount", AMOUNT);
        return callWithRetries(() -> client.decide(STREAM, request));
    }

    static OutcomePage readFeed(OutcomePage previous) {
        OutcomePage page = callWithRetries(() -> client.readOutcomes(
                STREAM,
                previous == null ? null : previous.cursor(),
                VelocityClient.MAX_OUTCOME_PAGE_SIZE,
                ReadOptions.DEFAULTS));
        for (DecisionResult outcome : page.outcomes()) {
            if (outcome.approved() && outcome.idempotencyKey().startsWith("continuous-")) {
                String card = outcome.idempotencyKey().replace("/first", "");
                checkEqual("an earlier feed entry of " + card, null, feedIdsByCard.put(card, outcome.decisionId()));
            }
        }
        return page;
    }

    static <T> T callWithRetries(Supplier<T> call) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return call.get();
            } catch (VelocityException failure) {
                if (!failure.isRetryable() || System.nanoTime() - startNanos > RETRY_TIMEOUT_NANOS) {
                    throw failure;
                }
            }
        }
    }

    static void checkAggregates(String key, long expectedCount, Aggregates aggregates) {
        checkEqual("count_5m of " + key, expectedCount, aggregates.getLong("count_5m"));
        checkEqual("spend_5m of " + key, expectedCount * AMOUNT, aggregates.getLong("spend_5m"));
    }

    static void checkEqual(String subject, Object expected, Object actual) {
        if (!Objects.equals(expected, actual)) {
            throw new AssertionError("%s: expected %s, but got %s".formatted(subject, expected, actual));
        }
    }
}
