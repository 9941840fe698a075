package com.nivaro.velocity.cli;

import com.nivaro.velocity.testkit.os.Programs;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;

/** One Kafka broker process that requires SASL. Its classes are on the class path only with {@code -Pextended}. */
record KafkaBroker(Process process, int port) implements AutoCloseable {
    private static final List<String> JVM_OPTIONS = List.of("-Xmx512m", "-XX:TieredStopAtLevel=1");
    private static final String LOGIN =
            "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"test\" password=\"test-password\"";

    static KafkaBroker startBroker(Path directory) throws IOException {
        int port = findFreePort();
        Path configFile = Files.writeString(directory.resolve("broker.properties"), """
                process.roles=broker,controller
                node.id=0
                controller.listener.names=CONTROLLER
                listener.security.protocol.map=SASL_PLAINTEXT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT
                controller.quorum.voters=0@127.0.0.1:%2$s
                listeners=SASL_PLAINTEXT://127.0.0.1:%1$s,CONTROLLER://127.0.0.1:%2$s
                inter.broker.listener.name=SASL_PLAINTEXT
                sasl.enabled.mechanisms=PLAIN
                sasl.mechanism.inter.broker.protocol=PLAIN
                listener.name.sasl_plaintext.plain.sasl.jaas.config=%3$s user_test="test-password";
                log.dirs=%4$s
                offsets.topic.num.partitions=1
                offsets.topic.replication.factor=1
                transaction.state.log.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                group.initial.rebalance.delay.ms=0
                """.formatted(
                        port, findFreePort(), LOGIN, directory.resolve("broker-data")));
        List<String> format = Programs.createJavaCommand(JVM_OPTIONS, "kafka.tools.StorageTool");
        format.addAll(List.of("format", "--cluster-id=" + Uuid.randomUuid(), "--config", configFile.toString()));
        Programs.runProgram(format.toArray(String[]::new));
        List<String> command = Programs.createJavaCommand(JVM_OPTIONS, "kafka.Kafka");
        command.add(configFile.toString());
        return new KafkaBroker(startProcess(command, directory.resolve("broker.log")), port);
    }

    static Process startProcess(List<String> command, Path logFile) throws IOException {
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
    }

    static int findFreePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    Map<String, Object> createClientConfig(Map<String, Object> settings) {
        Map<String, Object> config = new HashMap<>(settings);
        config.put("bootstrap.servers", "127.0.0.1:" + port);
        config.put("security.protocol", "SASL_PLAINTEXT");
        config.put("sasl.mechanism", "PLAIN");
        config.put("sasl.jaas.config", LOGIN + ";");
        return config;
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
