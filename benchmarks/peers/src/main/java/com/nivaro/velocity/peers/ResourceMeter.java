package com.nivaro.velocity.peers;

import com.nivaro.velocity.testkit.lab.ZoneLab;
import com.nivaro.velocity.testkit.os.DetachedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Measures the CPU time of the servers, the generator and the delay line, and the packets between zones. */
final class ResourceMeter {
    private static final Set<String> DEVICES_WITHIN_ZONE = Set.of("lo", "clients", "host");
    private static final int NET_DEV_HEADER_LINE_COUNT = 2;
    private static final int SENT_PACKETS_COLUMN = 10;

    /** {@code zonePacketRate} is per second, from the zone that sends the most packets to the others. */
    record Usage(double serverCores, double generatorCores, double delayLineCores, double zonePacketRate) {}

    private record Sample(
            long timeNanos, long serverNanos, long generatorNanos, long delayLineNanos, long[] packetCountByServer) {}

    private final List<DetachedProcess> servers;
    private final ZoneLab lab;
    private @Nullable Usage usage;

    ResourceMeter(List<DetachedProcess> servers, ZoneLab lab) {
        this.servers = servers;
        this.lab = lab;
    }

    /** Blocks for {@code duration}. */
    void measureUsage(Duration duration) throws InterruptedException {
        Sample first = takeSample();
        Thread.sleep(duration.minusNanos(System.nanoTime() - first.timeNanos()));
        Sample last = takeSample();
        double elapsedNanos = (double) (last.timeNanos() - first.timeNanos());
        double packetCount = IntStream.range(0, servers.size())
                .mapToDouble(index -> (double) (last.packetCountByServer()[index] - first.packetCountByServer()[index]))
                .max()
                .orElse(0);
        usage = new Usage(
                (double) (last.serverNanos() - first.serverNanos()) / elapsedNanos,
                (double) (last.generatorNanos() - first.generatorNanos()) / elapsedNanos,
                (double) (last.delayLineNanos() - first.delayLineNanos()) / elapsedNanos,
                packetCount * 1e9 / elapsedNanos);
    }

    Usage getUsage() {
        return Objects.requireNonNull(usage, "measureUsage was not called");
    }

    private Sample takeSample() {
        return new Sample(
                System.nanoTime(),
                servers.stream().mapToLong(ResourceMeter::getCpuNanos).sum(),
                getCpuNanos(DetachedProcess.getCurrentProcess()),
                getCpuNanos(lab.getSupervisor()),
                servers.stream().mapToLong(ResourceMeter::countZonePackets).toArray());
    }

    private static long getCpuNanos(DetachedProcess process) {
        return process.getCpuTime().toNanos();
    }

    /** Returns the packets that the zone of {@code server} has sent to other zones, or 0 if the server has exited. */
    private static long countZonePackets(DetachedProcess server) {
        if (!server.isRunning()) {
            return 0;
        }
        try {
            return Files.readAllLines(Path.of("/proc/%s/net/dev".formatted(server.pid()))).stream()
                    .skip(NET_DEV_HEADER_LINE_COUNT)
                    .map(line -> line.strip().split("[: ]+"))
                    .filter(columns -> !DEVICES_WITHIN_ZONE.contains(columns[0]))
                    .mapToLong(columns -> Long.parseLong(columns[SENT_PACKETS_COLUMN]))
                    .sum();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
