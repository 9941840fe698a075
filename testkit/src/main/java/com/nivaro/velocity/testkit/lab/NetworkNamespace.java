package com.nivaro.velocity.testkit.lab;

import com.nivaro.velocity.testkit.os.Libc;
import com.nivaro.velocity.testkit.os.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;

/** A named network namespace, as created by {@code ip netns add}. */
record NetworkNamespace(String name) {
    private static final int CLONE_NEWNET = 0x40000000;

    boolean exists() {
        return Files.exists(getPath());
    }

    /** Returns the prefix that makes a command run here. Unlike {@code ip netns exec}, it leaves /sys as it is. */
    List<String> getCommandPrefix() {
        return List.of("nsenter", "--net=" + getPath());
    }

    /** Runs {@code ip} commands, one per line. */
    void runIpCommands(String commands) {
        Programs.runProgramWithInput(commands, "ip", "-netns", name, "-batch", "-");
    }

    void runNftCommands(String commands) {
        Programs.runProgramWithInput(commands, "ip", "netns", "exec", name, Programs.findProgram("nft"), "-f", "-");
    }

    /** Returns a factory of daemon threads whose sockets belong to this namespace. */
    ThreadFactory createThreadFactory() {
        ThreadFactory factory = Thread.ofPlatform().name(name + "-", 0).daemon().factory();
        return task -> factory.newThread(() -> {
            enterNamespace();
            task.run();
        });
    }

    /** Runs {@code task} on a new thread in this namespace and returns its result. */
    <T> T callInside(Supplier<T> task) {
        Supplier<T> enteringTask = () -> {
            enterNamespace();
            return task.get();
        };
        return CompletableFuture.supplyAsync(enteringTask, Thread.ofPlatform()::start)
                .join();
    }

    private void enterNamespace() {
        int descriptor = Libc.open(getPath(), Libc.O_RDONLY);
        if (descriptor < 0) {
            throw new IllegalStateException("cannot open the network namespace " + getPath());
        }
        int result = Libc.setns(descriptor, CLONE_NEWNET);
        Libc.close(descriptor);
        if (result != 0) {
            throw new IllegalStateException("setns failed for the network namespace %s; it needs root".formatted(name));
        }
    }

    private Path getPath() {
        return Path.of("/run/netns", name);
    }
}
