package com.nivaro.velocity.peers.aeron;

import static com.nivaro.velocity.testkit.lab.LabTopology.ZONES;

import com.nivaro.velocity.peers.Peer;
import com.nivaro.velocity.peers.PeerLab;
import com.nivaro.velocity.peers.Settings;
import com.nivaro.velocity.testkit.peer.PeerClient;
import com.nivaro.velocity.testkit.peer.PeerRun;
import com.nivaro.velocity.testkit.workload.Workload;
import io.aeron.cluster.ClusterTool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** One member process and {@code clients_per_zone} clients in each zone. */
public final class AeronPeer implements Peer {
    private final Settings settings;
    private final WindowCapacity capacity;
    private final int[] leaderIdByShard;

    /** Sizes the members' tables for {@code workloads}, which must be all the traffic that they will get. */
    public AeronPeer(Settings settings, List<Workload> workloads) throws IOException {
        checkSocketBufferLimits(settings);
        this.settings = settings;
        leaderIdByShard = new int[settings.getInt("shard_count")];
        capacity = WindowCapacity.computeCapacity(workloads, leaderIdByShard.length);
    }

    /** Throws if the kernel would grant less than {@code socket_buffer_length}. */
    private static void checkSocketBufferLimits(Settings settings) throws IOException {
        int bufferBytes = new AeronSettings(settings.getValues()).getInt("socket_buffer_length");
        for (String name : List.of("rmem_max", "wmem_max")) {
            String limit =
                    Files.readAllLines(Path.of("/proc/sys/net/core", name)).getFirst();
            if (Long.parseLong(limit) < bufferBytes) {
                throw new IllegalStateException(
                        "net.core.%s=%s is less than aeron.socket_buffer_length; run `sysctl -w net.core.%s=%s`"
                                .formatted(name, limit, name, bufferBytes));
            }
        }
    }

    @Override
    public void startServers(PeerLab lab) {
        for (String zone : ZONES) {
            String name = getServerName(zone);
            List<String> arguments = new ArrayList<>(List.of(
                    Integer.toString(ZONES.indexOf(zone)),
                    lab.getServerDirectory(name).toString(),
                    capacity.formatArgument()));
            arguments.addAll(createAeronSettings(lab).formatArguments());
            lab.startJavaServer(name, zone, settings.getList("member_options"), AeronMember.class.getName(), arguments);
        }
        ZONES.forEach(zone -> lab.waitForLog(getServerName(zone), AeronMember.READY_LINE));
    }

    @Override
    public PeerClient connectClient(PeerLab lab, String zone) {
        AeronClient[] clients = new AeronClient[settings.getInt("clients_per_zone")];
        Arrays.setAll(clients, index -> new AeronClient(createAeronSettings(lab), lab.getClientHost(zone), index));
        Arrays.setAll(leaderIdByShard, clients[0]::getLeaderId);
        return charge -> clients[Math.floorMod(charge.id().hashCode(), clients.length)].authorizeCharge(charge);
    }

    /** The shards take their snapshots in sequence. The members of a shard take theirs at the same log position. */
    @Override
    public void takeSnapshot(PeerLab lab) {
        System.setProperty("aeron.cluster.tool.timeout", PeerRun.COMPLETION_MARGIN.toSeconds() + "s");
        for (int shard = 0; shard < leaderIdByShard.length; shard++) {
            Path dataDirectory = lab.getServerDirectory(getServerName(ZONES.get(leaderIdByShard[shard])));
            long startNanos = System.nanoTime();
            if (!ClusterTool.snapshot(AeronMember.getClusterDirectory(dataDirectory, shard), System.out)) {
                throw new IllegalStateException(
                        "the snapshot of shard=%s failed on leaderId=%s".formatted(shard, leaderIdByShard[shard]));
            }
            System.out.println("aeron: the snapshot of shard %s took %s ms"
                    .formatted(
                            shard,
                            Duration.ofNanos(System.nanoTime() - startNanos).toMillis()));
        }
    }

    private AeronSettings createAeronSettings(PeerLab lab) {
        Map<String, String> values = new HashMap<>(settings.getValues());
        values.put("hosts", ZONES.stream().map(lab::getHost).collect(Collectors.joining(",")));
        values.put("memory_directory", lab.getMemoryDirectory().toString());
        return new AeronSettings(values);
    }

    private static String getServerName(String zone) {
        return "member-" + zone;
    }
}
