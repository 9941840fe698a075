package com.nivaro.velocity.testkit.disk;

import com.nivaro.velocity.testkit.os.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/** The files in a local cluster's directory through which each node's {@link DiskAgent} is attached and controlled. */
public record DiskControl(Path clusterDirectory) {
    /** Gives the agent to every node that starts afterwards. */
    public void installAgent() throws IOException {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", DiskAgent.class.getName());
        String entryName = DiskAgent.class.getName().replace('.', '/') + ".class";
        Files.createDirectories(clusterDirectory);
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(getJar()), manifest);
                InputStream classFile = Objects.requireNonNull(DiskAgent.class.getResourceAsStream("/" + entryName))) {
            jar.putNextEntry(new JarEntry(entryName));
            classFile.transferTo(jar);
        }
    }

    /** Returns the options that attach the agent, if it is installed. */
    public List<String> getJvmOptions(int nodeId) {
        return Files.exists(getJar())
                ? List.of("-javaagent:%s=%s".formatted(getJar(), getControlFile(nodeId)))
                : List.of();
    }

    /**
     * Delays each write and sync of the nodes by {@code delay}, and blocks until that has ended after {@code duration}. No
     * call is delayed beyond the end, so a delay of the whole duration is a stall.
     *
     * @return the lowest number of calls that a node has had delayed
     */
    public long delayDisks(List<Integer> nodeIds, Duration delay, Duration duration) throws IOException {
        List<MemorySegment> controls = new ArrayList<>();
        for (int nodeId : nodeIds) {
            MemorySegment control = DiskAgent.mapControlFile(getControlFile(nodeId));
            DiskAgent.WORD.setVolatile(control, DiskAgent.DELAYED_COUNT_OFFSET, 0L);
            DiskAgent.WORD.setVolatile(control, DiskAgent.DELAY_NANOS_OFFSET, delay.toNanos());
            controls.add(control);
        }
        long endNanos = System.nanoTime() + duration.toNanos();
        for (MemorySegment control : controls) {
            DiskAgent.WORD.setVolatile(control, DiskAgent.END_NANOS_OFFSET, endNanos);
        }
        Polling.sleep(duration);
        return controls.stream()
                .mapToLong(control -> (long) DiskAgent.WORD.getVolatile(control, DiskAgent.DELAYED_COUNT_OFFSET))
                .min()
                .orElseThrow();
    }

    private Path getJar() {
        return clusterDirectory.resolve("disk-agent.jar");
    }

    private Path getControlFile(int nodeId) {
        return clusterDirectory.resolve("disk-delay-" + nodeId);
    }
}
