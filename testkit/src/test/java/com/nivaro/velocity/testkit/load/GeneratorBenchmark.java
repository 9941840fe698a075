package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.testkit.os.CpuSet;
import com.nivaro.velocity.testkit.os.DetachedProcess;
import com.nivaro.velocity.testkit.os.ThreadUsage;
import com.nivaro.velocity.testkit.report.LoadReport;
import com.nivaro.velocity.testkit.workload.Workload;
import com.sun.management.ThreadMXBean;
import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ThreadFactory;
import java.util.stream.Collectors;

/**
 * Measures the generator and its clients against a running {@link StubCluster}, whose answers fail the verification. The
 * arguments are the stub's first port, the CPUs of the senders, and workload parameters such as {@code rate=2000000}.
 * With one CPU, only zone a sends.
 */
final class GeneratorBenchmark {
    private GeneratorBenchmark() {}

    public static void main(String[] arguments) throws InterruptedException {
        Workload workload = Workload.load(
                null,
                Arrays.stream(arguments, 2, arguments.length)
                        .map(argument -> argument.split("=", 2))
                        .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1], (_, later) -> later)));
        PrintStream progress = new PrintStream(OutputStream.nullOutputStream());
        CpuSet senderCpus = CpuSet.parseList(arguments[1]);
        Map<String, ThreadFactory> zones = senderCpus.getCount() == 1
                ? Map.of("a", Thread.ofPlatform().name("load-client").daemon().factory())
                : Map.of();
        LoadOptions options =
                new LoadOptions("127.0.0.1:" + arguments[0], null, null, zones, progress).withSenderCpus(senderCpus);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        DetachedProcess process = DetachedProcess.getCurrentProcess();
        Duration interval = workload.duration().minusMillis(500);
        double authorizationCount = workload.rate() * (double) interval.toMillis() / 1000;
        try (LoadRun run = LoadRun.start(workload, options)) {
            run.awaitMeasurementStart();
            ThreadUsage start = ThreadUsage.measureProcess(process.pid());
            long startBytes = threads.getTotalThreadAllocatedBytes();
            // The senders must still exist when they are measured.
            Thread.sleep(interval);
            ThreadUsage.measureProcess(process.pid()).getCpuNanosSince(start).forEach((group, cpuNanos) -> {
                if (cpuNanos >= authorizationCount) {
                    System.out.printf(Locale.ROOT, "%s %.0f ns, ", group, cpuNanos / authorizationCount);
                }
            });
            System.out.printf(
                    Locale.ROOT,
                    "%.0f bytes allocated per authorization, %s MiB resident%n",
                    (threads.getTotalThreadAllocatedBytes() - startBytes) / authorizationCount,
                    process.getResidentBytes() >> 20);
            LoadReport report = run.awaitReport();
            System.out.printf(
                    Locale.ROOT,
                    "send delay %s%nlatency    %s, %.0f/s acknowledged%n",
                    report.sendDelay(),
                    report.authorization(),
                    report.achievedRate());
        }
    }
}
