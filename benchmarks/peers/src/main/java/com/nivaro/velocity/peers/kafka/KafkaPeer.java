package com.nivaro.velocity.peers.kafka;

import static com.nivaro.velocity.testkit.lab.LabTopology.ZONES;

import com.nivaro.velocity.peers.Peer;
import com.nivaro.velocity.peers.PeerLab;
import com.nivaro.velocity.peers.Settings;
import com.nivaro.velocity.testkit.os.Polling;
import com.nivaro.velocity.testkit.os.Programs;
import com.nivaro.velocity.testkit.peer.PeerClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/** One combined broker and controller, and one Kafka Streams instance, in each zone. */
public record KafkaPeer(Settings settings) implements Peer {
    private static final int BROKER_PORT = 9092;
    private static final int CONTROLLER_PORT = 9093;
    private static final String CLUSTER_ID = "cGVlcnMtYmVuY2htYXJrcw";
    private static final Duration BROKER_POLL_INTERVAL = Duration.ofMillis(200);

    @Override
    public void startServers(PeerLab lab) {
        ZONES.parallelStream().forEach(zone -> formatStorage(lab, zone));
        for (String zone : ZONES) {
            List<String> arguments = List.of(getConfigFile(lab, zone).toString());
            lab.startJavaServer("broker-" + zone, zone, settings.getList("broker_options"), "kafka.Kafka", arguments);
        }
        lab.callInZone(ZONES.getFirst(), () -> {
            createTopics(lab);
            return true;
        });
        for (String zone : ZONES) {
            List<String> arguments = List.of(
                    getServers(lab),
                    settings.getText("threads_per_instance"),
                    Long.toString(settings.getDuration("commit_interval").toMillis()));
            lab.startJavaServer(
                    "streams-" + zone,
                    zone,
                    settings.getList("streams_options"),
                    StreamsInstance.class.getName(),
                    arguments);
        }
        ZONES.forEach(zone -> lab.waitForLog("streams-" + zone, StreamsInstance.READY_LINE));
    }

    @Override
    public PeerClient connectClient(PeerLab lab, String zone) {
        return new KafkaClient(getServers(lab), zone, getPartitionCount(), settings.getDuration("linger"));
    }

    private int getPartitionCount() {
        return ZONES.size() * settings.getInt("threads_per_instance");
    }

    private static String getServers(PeerLab lab) {
        return String.join(",", lab.getAddresses(BROKER_PORT));
    }

    private static Path getConfigFile(PeerLab lab, String zone) {
        return lab.getServerDirectory("broker-" + zone).resolve("server.properties");
    }

    private static void formatStorage(PeerLab lab, String zone) {
        Path configFile = getConfigFile(lab, zone);
        String voters = ZONES.stream()
                .map(voter -> "%s@%s:%s".formatted(ZONES.indexOf(voter), lab.getHost(voter), CONTROLLER_PORT))
                .collect(Collectors.joining(","));
        String config = """
                node.id=%1$s
                controller.quorum.voters=%2$s
                listeners=PLAINTEXT://%3$s:%4$s,CONTROLLER://%3$s:%5$s
                log.dirs=%6$s
                """.formatted(
                        ZONES.indexOf(zone),
                        voters,
                        lab.getHost(zone),
                        BROKER_PORT,
                        CONTROLLER_PORT,
                        configFile.resolveSibling("log"));
        try {
            Files.writeString(configFile, Settings.readResource("kafka-broker.properties") + config);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        List<String> command =
                Programs.createJavaCommand(List.of("-XX:TieredStopAtLevel=1"), "kafka.tools.StorageTool");
        command.addAll(List.of("format", "--cluster-id", CLUSTER_ID, "--config", configFile.toString()));
        Programs.runProgram(command.toArray(String[]::new));
    }

    private void createTopics(PeerLab lab) throws ExecutionException, InterruptedException {
        List<NewTopic> topics = Stream.concat(
                        Stream.of(Topics.CHARGES), ZONES.stream().map(Topics::getAnswerTopic))
                .map(name -> new NewTopic(name, getPartitionCount(), (short) ZONES.size()))
                .toList();
        try (Admin admin = Admin.create(Topics.createClientConfig(getServers(lab)))) {
            while (admin.describeCluster().nodes().get().size() < ZONES.size()) {
                lab.checkServers();
                Polling.sleep(BROKER_POLL_INTERVAL);
            }
            admin.createTopics(topics).all().get();
        }
    }
}
