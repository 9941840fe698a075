package com.nivaro.velocity.peers;

import com.nivaro.velocity.peers.aeron.AeronPeer;
import com.nivaro.velocity.peers.hazelcast.HazelcastPeer;
import com.nivaro.velocity.peers.kafka.KafkaPeer;
import com.nivaro.velocity.peers.valkey.ValkeyPeer;
import com.nivaro.velocity.testkit.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The process that starts one system, applies its rates, and appends a CSV row for each. */
final class SystemRun implements Callable<Integer> {
    @Parameters(index = "0")
    private SystemName system = SystemName.VELOCITY;

    @Parameters(index = "1")
    private int round;

    @Parameters(index = "2")
    private Path resultFile = Path.of("");

    @Mixin
    private CompareOptions options = new CompareOptions();

    public static void main(String[] arguments) {
        CompareCommand.executeCommand(new SystemRun(), arguments);
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        System.out.printf("%n%s, round %s: starting%n", system, round);
        Deployment deployment = startDeployment();
        System.out.printf("%s, round %s: priming%n", system, round);
        if (runStep(deployment, options.createPrimingWorkload(system, round))
                        .traffic()
                        .wrongAnswerCount()
                > 0) {
            throw new IllegalStateException(system + " gave wrong answers during priming");
        }
        options.findSnapshotDelay(system).ifPresent(deployment::enableSnapshots);
        int missCount = 0;
        for (Workload workload : options.createWorkloads(system, round)) {
            System.out.printf("%s, round %s: offering %.0f authorizations/s%n", system, round, workload.rate());
            StepResult result = runStep(deployment, workload);
            Files.writeString(resultFile, result.formatCsvRow() + "\n", StandardOpenOption.APPEND);
            missCount = result.isSustained() ? 0 : missCount + 1;
            if (missCount >= options.maxMissCount) {
                break;
            }
        }
        return ExitCode.OK;
    }

    private Deployment startDeployment() throws IOException {
        Settings settings = options.getSettings(system);
        return switch (system) {
            case VELOCITY -> new VelocityDeployment(options);
            case AERON -> new PeerDeployment(options, new AeronPeer(settings, createAllWorkloads()));
            case HAZELCAST -> new PeerDeployment(options, new HazelcastPeer(settings));
            case VALKEY -> new PeerDeployment(options, new ValkeyPeer(settings));
            case KAFKA -> new PeerDeployment(options, new KafkaPeer(settings));
        };
    }

    private List<Workload> createAllWorkloads() {
        return Stream.concat(
                        Stream.of(options.createPrimingWorkload(system, round)),
                        options.createWorkloads(system, round).stream())
                .toList();
    }

    private StepResult runStep(Deployment deployment, Workload workload) throws InterruptedException {
        ResourceMeter meter = deployment.createMeter();
        StepResult.Traffic traffic = deployment.runWorkload(workload, meter);
        return new StepResult(system, round, workload.rate(), traffic, meter.getUsage());
    }
}
