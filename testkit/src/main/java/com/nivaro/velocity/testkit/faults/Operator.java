package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.faults.OperationKind.Group;
import com.nivaro.velocity.testkit.load.LoadRun;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Draws the operations that overlap with a fault, and starts them. */
final class Operator {
    private static final int MAX_NODE_COUNT_CHANGE = 2;

    /** Paces a backup so that it lasts for seconds at any rate. */
    private static final int RATE_PER_BACKUP_MEBIBYTE = 200;

    private final List<OperationKind> kinds;
    private final SchemaSequence schemas;
    private final int initialNodeCount;
    private final int backupMebibytesPerSecond;

    Operator(List<OperationKind> kinds, String initialSchemaText, int initialNodeCount, double rate) {
        this.kinds = kinds;
        schemas = new SchemaSequence(initialSchemaText);
        this.initialNodeCount = initialNodeCount;
        backupMebibytesPerSecond = (int) Math.ceil(rate / RATE_PER_BACKUP_MEBIBYTE);
    }

    /** Starts one operation of each of {@code groups} with probability 2/3, and waits until all have begun. */
    RunningOperations startOperations(FaultTarget target, LoadRun run, Set<Group> groups) throws IOException {
        RunningOperations operations = new RunningOperations();
        try {
            for (Group group : groups) {
                List<OperationKind> candidates = kinds.stream()
                        .filter(kind -> kind.getGroup() == group && isPossible(kind, target))
                        .toList();
                if (!candidates.isEmpty() && target.random().nextInt(3) > 0) {
                    OperationKind kind = target.chooseElement(candidates);
                    if (kind == OperationKind.DRAIN_NODE) {
                        // It starts no process, so its moves would end before the commands have begun.
                        operations.waitUntilStarted(target.supervisor());
                    }
                    operations.addOperation(kind, startOperation(kind, target, run));
                }
            }
            operations.waitForFault(target);
            return operations;
        } catch (IOException | RuntimeException failure) {
            operations.close();
            throw failure;
        }
    }

    private boolean isPossible(OperationKind kind, FaultTarget target) {
        List<LocalNode> nodes = target.getCluster().getNodes();
        return switch (kind) {
            case SCHEMA_ROLLBACK -> !listRollbackVersions(target).isEmpty();
            // A node that is added to pinned ones would take the CPUs of the load generator.
            case ADD_NODE ->
                nodes.size() < initialNodeCount + MAX_NODE_COUNT_CHANGE
                        && target.getCluster().getState().plan().cpusPerNode() == 0;
            case DRAIN_NODE ->
                nodes.size() > Math.max(ClusterLayout.ZONE_COUNT, initialNodeCount - MAX_NODE_COUNT_CHANGE);
            default -> true;
        };
    }

    private Operation startOperation(OperationKind kind, FaultTarget target, LoadRun run) throws IOException {
        return switch (kind) {
            case SCHEMA_APPLY, SCHEMA_BACKFILL ->
                SchemaChange.startApply(
                        target, schemas.createNextText(target.random()), kind == OperationKind.SCHEMA_BACKFILL);
            case SCHEMA_ROLLBACK ->
                SchemaChange.startRollback(target, target.chooseElement(listRollbackVersions(target)));
            case BACKUP, RESTORE -> new Backup(target, run, backupMebibytesPerSecond, kind == OperationKind.RESTORE);
            case ADD_NODE -> new NodeChange(target, /* addsNode= */ true, /* drainsNode= */ false);
            case REPLACE_NODE -> new NodeChange(target, /* addsNode= */ true, /* drainsNode= */ true);
            case DRAIN_NODE ->
                new NodeChange(chooseDrainableNode(target), /* addsNode= */ false, /* drainsNode= */ true);
        };
    }

    /** Returns those of the last two versions before the latest that still have their text, and that a rollback does not ignore. */
    private static List<Integer> listRollbackVersions(FaultTarget target) {
        List<String> texts = target.probe().getSchemaTexts();
        return IntStream.range(Math.max(1, texts.size() - 2), texts.size())
                .filter(version -> !texts.get(version - 1).isEmpty())
                .filter(version ->
                        !RollbackModel.isRollbackResult(texts.getLast(), texts.get(version - 1), texts.getLast()))
                .boxed()
                .toList();
    }

    private static FaultTarget chooseDrainableNode(FaultTarget target) {
        List<LocalNode> nodes = target.getCluster().getNodes();
        return target.withNode(target.chooseElement(nodes.stream()
                .filter(node -> nodes.stream()
                        .anyMatch(
                                other -> other.id() != node.id() && other.zone().equals(node.zone())))
                .toList()));
    }
}
