package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.testkit.history.History;
import com.nivaro.velocity.testkit.history.HistoryOptions;
import com.nivaro.velocity.testkit.scorer.FeatureChecker;
import com.nivaro.velocity.testkit.scorer.ScorerCall;
import com.nivaro.velocity.testkit.workload.KeySpace;
import com.nivaro.velocity.testkit.workload.RunClock;
import com.nivaro.velocity.testkit.workload.TransactionSource;
import com.nivaro.velocity.testkit.workload.Workload;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What every request of a run needs.
 *
 * @param scorerCall null without {@code verifies_features}
 * @param features null also in the audit of a cut
 * @param isPreload whether {@code clock} is that of the preload, on which only the order of the writes can be checked
 */
record RunContext(
        Workload workload,
        RunClock clock,
        TransactionSource transactions,
        KeySpace keys,
        History history,
        LatestAnswers latestAnswers,
        Retention retention,
        HotCharge hotCharge,
        @Nullable ScorerCall scorerCall,
        @Nullable FeatureChecker features,
        boolean isPreload) {
    /** The instants of the preload precede those of the traffic, whenever that starts. */
    private static final long PRELOAD_CLOCK_OFFSET_MILLIS = TimeUnit.DAYS.toMillis(30);

    static RunContext createForPreload(Workload workload, ClientPool clients) {
        RunClock clock = RunClock.createStartingAfter(PRELOAD_CLOCK_OFFSET_MILLIS);
        long firstEventMillis = System.currentTimeMillis()
                + LoadRun.START_DELAY_MILLIS
                - Preloader.computeBacklog(workload).toMillis();
        KeySpace keys = new KeySpace(workload, firstEventMillis, new SecureRandom().nextLong());
        HistoryOptions options = new HistoryOptions(
                clients.getPartitionCount(),
                workload.window().toMillis(),
                clock.originMillis(),
                workload.maxClockSkew().toMillis());
        TransactionSource transactions = new TransactionSource(workload);
        ScorerCall scorerCall = workload.verifiesFeatures()
                ? new ScorerCall(
                        workload,
                        keys,
                        clients.getClient(0).getMetadata().schemas().getLast().text())
                : null;
        History history = new History(options, keys);
        return new RunContext(
                workload,
                clock,
                transactions,
                keys,
                history,
                new LatestAnswers(),
                new Retention(workload, clock, clients.getSenderCount(), PreloadedEvents.NONE),
                new HotCharge(),
                scorerCall,
                scorerCall == null ? null : new FeatureChecker(workload, keys, transactions, history, scorerCall),
                /* isPreload= */ true);
    }

    /** Returns the context of the traffic that follows the preload, and moves the history to its clock. */
    RunContext startTraffic(PreloadedEvents preloaded, int senderCount) {
        RunClock trafficClock = RunClock.createStartingAfter(LoadRun.START_DELAY_MILLIS);
        history.setOriginMillis(trafficClock.originMillis());
        return new RunContext(
                workload,
                trafficClock,
                transactions,
                keys,
                history,
                latestAnswers,
                new Retention(workload, trafficClock, senderCount, preloaded),
                hotCharge,
                scorerCall,
                features,
                /* isPreload= */ false);
    }

    /** Returns the primary key of the events of {@code card}. */
    String formatPrimaryKey(int card) {
        return scorerCall == null ? keys.getCardNumber(card) : scorerCall.formatPrimaryKey(card);
    }

    /** Returns the value by which a read names the key {@code card}. */
    String formatCardKey(int card) {
        return scorerCall == null ? keys.getCardNumber(card) : scorerCall.formatCardKey(card);
    }

    boolean hasCardAsPrimaryKey() {
        return scorerCall == null || scorerCall.hasCardAsPrimaryKey();
    }

    RunContext withEmptyHistory() {
        return new RunContext(
                workload,
                clock,
                transactions,
                keys,
                history.createEmptyCopy(),
                new LatestAnswers(),
                retention,
                hotCharge,
                scorerCall,
                /* features= */ null,
                isPreload);
    }
}
