package com.nivaro.velocity.peers.aeron;

import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import io.aeron.exceptions.AeronException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.agrona.SystemUtil;
import org.agrona.concurrent.BackoffIdleStrategy;
import org.agrona.concurrent.BusySpinIdleStrategy;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.SleepingIdleStrategy;
import org.agrona.concurrent.YieldingIdleStrategy;

/** The Aeron entries of {@code compare.properties}, with the lab's {@code hosts} and {@code memory_directory}. */
record AeronSettings(Map<String, String> values) {
    static final int INGRESS_PORT_OFFSET = 0;

    /** The consensus, log and catch-up ports are between the ingress port and this one. */
    static final int ARCHIVE_PORT_OFFSET = 4;

    private static final int FIRST_PORT = 24000;
    private static final int PORTS_PER_SHARD = 10;

    static AeronSettings parseArguments(List<String> arguments) {
        return new AeronSettings(arguments.stream()
                .map(argument -> argument.split("=", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1])));
    }

    List<String> formatArguments() {
        return values.entrySet().stream().map(Object::toString).toList();
    }

    String getText(String name) {
        return Objects.requireNonNull(values.get(name), name);
    }

    int getInt(String name) {
        return Math.toIntExact(SystemUtil.parseSize(name, getText(name)));
    }

    long getNanos(String name) {
        return SystemUtil.parseDuration(name, getText(name));
    }

    List<String> getHosts() {
        return List.of(getText("hosts").split(","));
    }

    String formatEndpoint(int member, int shard, int portOffset) {
        return getHosts().get(member) + ":" + (FIRST_PORT + shard * PORTS_PER_SHARD + portOffset);
    }

    String formatDataChannel(String termLengthName) {
        return "aeron:udp?term-length=%s|mtu=%s".formatted(getText(termLengthName), getText("mtu"));
    }

    Path getMemoryDirectory(String name) {
        return Path.of(getText("memory_directory"), name);
    }

    IdleStrategy createIdleStrategy(String name) {
        return switch (getText(name)) {
            case "spin" -> new BusySpinIdleStrategy();
            case "yield" -> new YieldingIdleStrategy();
            case "backoff" -> new BackoffIdleStrategy();
            default -> new SleepingIdleStrategy(getNanos(name));
        };
    }

    MediaDriver.Context createDriverContext(String name, ThreadingMode threadingMode) {
        return new MediaDriver.Context()
                .aeronDirectoryName(getMemoryDirectory(name).toString())
                .dirDeleteOnStart(true)
                .threadingMode(threadingMode)
                .termBufferSparseFile(false)
                .socketRcvbufLength(getInt("socket_buffer_length"))
                .socketSndbufLength(getInt("socket_buffer_length"))
                .initialWindowLength(getInt("receiver_window_length"))
                .errorHandler(AeronSettings::handleError);
    }

    /** Ends the process unless {@code error} is a warning, so that no failure goes unnoticed in a measurement. */
    static void handleError(Throwable error) {
        if (error instanceof AeronException exception && exception.category() == AeronException.Category.WARN) {
            System.err.println(error);
        } else {
            error.printStackTrace();
            System.exit(1);
        }
    }
}
