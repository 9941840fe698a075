package com.nivaro.velocity.peers;

import com.nivaro.velocity.peers.ResourceMeter.Usage;
import java.util.Locale;
import java.util.Scanner;

/** The result of one system at one rate in one round. */
record StepResult(SystemName system, int round, double offeredRate, Traffic traffic, Usage usage) {
    static final String CSV_HEADER = "system,round,offered_rate,achieved_rate,p50_ms,p99_ms,p999_ms,checked_answers,"
            + "wrong_answers,limit_held,generator_late,server_cores,generator_cores,delay_line_cores,zone_packet_rate,"
            + "cpu_us_per_authorization";

    /** {@code generatorLate} is whether the p99.9 of the send delay, which every latency includes, exceeded 1 ms. */
    record Traffic(
            double achievedRate,
            double p50Ms,
            double p99Ms,
            double p999Ms,
            long checkedAnswerCount,
            long wrongAnswerCount,
            boolean limitHeld,
            boolean generatorLate) {}

    static StepResult parseCsvRow(String row) {
        Scanner cells = new Scanner(row).useDelimiter(",").useLocale(Locale.ROOT);
        return new StepResult(
                SystemName.parseName(cells.next()),
                cells.nextInt(),
                cells.nextDouble(),
                new Traffic(
                        cells.nextDouble(),
                        cells.nextDouble(),
                        cells.nextDouble(),
                        cells.nextDouble(),
                        cells.nextLong(),
                        cells.nextLong(),
                        cells.nextBoolean(),
                        cells.nextBoolean()),
                new Usage(cells.nextDouble(), cells.nextDouble(), cells.nextDouble(), cells.nextDouble()));
    }

    String formatCsvRow() {
        return String.format(
                Locale.ROOT,
                "%s,%s,%.0f,%.0f,%.2f,%.2f,%.2f,%s,%s,%b,%b,%.3f,%.2f,%.2f,%.0f,%.1f",
                system,
                round,
                offeredRate,
                traffic.achievedRate(),
                traffic.p50Ms(),
                traffic.p99Ms(),
                traffic.p999Ms(),
                traffic.checkedAnswerCount(),
                traffic.wrongAnswerCount(),
                traffic.limitHeld(),
                traffic.generatorLate(),
                usage.serverCores(),
                usage.generatorCores(),
                usage.delayLineCores(),
                usage.zonePacketRate(),
                getCpuMicrosPerAuthorization());
    }

    boolean isSustained() {
        return traffic.limitHeld() && traffic.wrongAnswerCount() == 0;
    }

    /** Returns the CPU time of all servers per answered authorization. */
    double getCpuMicrosPerAuthorization() {
        return usage.serverCores() * 1e6 / Math.max(1, traffic.achievedRate());
    }
}
