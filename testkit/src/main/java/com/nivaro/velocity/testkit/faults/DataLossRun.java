package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.testkit.load.CutAudit;
import com.nivaro.velocity.testkit.load.HistoryCut;
import com.nivaro.velocity.testkit.load.LoadRun;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;

/**
 * Injects one of the {@link DataLossFaults} during a schema change, and ends it as an operator would. The partitions must
 * wait until the loss is accepted, keep a prefix of their history, and complete the schema change when it is repeated.
 * Each method throws {@link IllegalStateException} on a failure.
 */
record DataLossRun(FaultTarget target, LoadRun run) {
    /** Exceeds the staleness of a replica that the probe takes for current. */
    private static final Duration REPLICATION_TIME = Duration.ofMillis(1100);

    Injection runFault(FaultKind kind) throws IOException, InterruptedException {
        String schemaText = DataLossFaults.createSchemaWithNewAggregates(target);
        boolean keepsEvents = kind == FaultKind.LOST_BACKFILL;
        if (keepsEvents) {
            target.supervisor().superviseFor(DataLossFaults.TRAFFIC_TIME);
            finishLoad(run, "the traffic before the loss");
        }
        long replicatedMillis = System.currentTimeMillis();
        target.supervisor().superviseFor(REPLICATION_TIME);
        target.probe().waitUntilRecovered();
        Injection injection = keepsEvents ? kind.injectFault(target) : injectDuringSchemaChange(kind, schemaText);
        if (injection.isMissed()) {
            return injection;
        }
        if (!target.probe().waitUntilOperatorIsNeeded()) {
            throw new IllegalStateException("the cluster has resumed without accepted data loss");
        }
        run.stopTraffic();
        run.awaitTrafficEnd();
        HistoryCut cut = run.createCut(kind == FaultKind.EMPTY_REPLICA_SET ? 0 : replicatedMillis)
                .withUncommittedAttempts();
        String killedNode = acceptDataLossAndKillNode();
        // If the metadata group has lost the version, a longer schema gives its number another meaning.
        String nextText = target.random().nextBoolean() ? schemaText : DataLossFaults.addAggregates(schemaText);
        try (SchemaChange change = SchemaChange.startApply(target, nextText, /* backfills= */ true)) {
            change.finishOperation();
        }
        PrintStream progress = new PrintStream(OutputStream.nullOutputStream());
        try (CutAudit audit = run.startCutAudit(cut, target.getCluster().createLoadOptions(progress))) {
            long keptCount = audit.checkKeptWrites();
            // Lost events may still count on their secondary keys, so only then is there an exact model.
            if (keepsEvents) {
                audit.checkStateAfterRepetition();
            }
            return Injection.createHit("%s; %s; %s of %s events kept"
                    .formatted(injection.description(), killedNode, keptCount, cut.eventCount()));
        }
    }

    /** Stops the traffic, and requires a history without violations. */
    static void finishLoad(LoadRun run, String trafficName) throws InterruptedException {
        run.stopTraffic();
        run.awaitReport();
        run.requireNoViolation(trafficName);
    }

    /** The result of the command says nothing, since the loss may undo it. */
    private Injection injectDuringSchemaChange(FaultKind kind, String schemaText) throws IOException {
        try (SchemaChange _ = SchemaChange.startApply(target, schemaText, /* backfills= */ true)) {
            return kind.injectFault(target);
        }
    }

    private String acceptDataLossAndKillNode() {
        target.probe().acceptDataLoss();
        target.holdFault();
        FaultTarget killedNode =
                target.withNode(target.chooseElement(target.getCluster().getNodes()));
        ProcessFaults.killNode(killedNode);
        target.probe().acceptDataLossUntilRecovered();
        return "node %s killed after the acceptance".formatted(killedNode.getNodeId());
    }
}
