package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.testkit.faults.FaultReport.OperationResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The operations that overlap with one fault. */
final class RunningOperations implements AutoCloseable {
    private static final int MAX_FAULT_DELAY_MILLIS = 1000;

    private final Map<OperationKind, Operation> operations = new EnumMap<>(OperationKind.class);
    private final Set<OperationKind> overlappingKinds = EnumSet.noneOf(OperationKind.class);

    void addOperation(OperationKind kind, Operation operation) {
        operations.put(kind, operation);
    }

    void waitUntilStarted(NodeSupervisor supervisor) {
        operations.values().forEach(operation -> operation.waitUntilStarted(supervisor));
    }

    /** Waits until every operation has reached the cluster, and then for a random time, to vary the step that is hit. */
    void waitForFault(FaultTarget target) {
        if (operations.isEmpty()) {
            return;
        }
        waitUntilStarted(target.supervisor());
        target.supervisor().superviseFor(Duration.ofMillis(target.random().nextInt(MAX_FAULT_DELAY_MILLIS)));
        operations.forEach((kind, operation) -> {
            if (operation.isRunning()) {
                overlappingKinds.add(kind);
            }
        });
    }

    List<OperationResult> finishOperations() throws IOException, InterruptedException {
        List<OperationResult> results = new ArrayList<>();
        for (var entry : operations.entrySet()) {
            OperationKind kind = entry.getKey();
            results.add(new OperationResult(
                    kind.getName(), entry.getValue().finishOperation(), overlappingKinds.contains(kind)));
        }
        return results;
    }

    List<String> getNames() {
        return operations.keySet().stream().map(OperationKind::getName).toList();
    }

    @Override
    public void close() {
        operations.values().forEach(Operation::close);
    }
}
