package com.nivaro.velocity.peers.valkey;

import static com.nivaro.velocity.testkit.lab.LabTopology.ZONES;

import com.nivaro.velocity.peers.Peer;
import com.nivaro.velocity.peers.PeerLab;
import com.nivaro.velocity.peers.Settings;
import com.nivaro.velocity.testkit.os.Programs;
import com.nivaro.velocity.testkit.peer.PeerClient;
import com.nivaro.velocity.transport.NettyTransport;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Primaries in all zones, each with a replica in the next zone. The clients shard by card. */
public record ValkeyPeer(Settings settings) implements Peer {
    private static final int FIRST_PRIMARY_PORT = 6400;
    private static final int FIRST_REPLICA_PORT = 6500;

    /** Without a process title, the command line keeps the directory by which the lab recognizes the server. */
    private static final String SERVER_OPTIONS = "--appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0"
            + " --hz 500 --repl-diskless-sync-delay 0 --repl-backlog-size 64mb --protected-mode no --set-proc-title no";

    public static String findServerProgram() {
        try {
            return Programs.findProgram("valkey-server");
        } catch (IllegalStateException exception) {
            throw new IllegalStateException(
                    "valkey-server is not on PATH. Run `micromamba create -y -p DIR -c conda-forge valkey-server`"
                            + " and add DIR/bin to PATH, or leave valkey out of --systems",
                    exception);
        }
    }

    @Override
    public void startServers(PeerLab lab) {
        int primaryCount = settings.getInt("primary_count");
        for (int shard = 0; shard < primaryCount; shard++) {
            startServer(lab, "primary-" + shard, getZone(shard), FIRST_PRIMARY_PORT + shard, List.of());
        }
        for (int shard = 0; shard < primaryCount; shard++) {
            lab.waitForLog("primary-" + shard, "Ready to accept");
            String host = lab.getHost(getZone(shard));
            String port = Integer.toString(FIRST_PRIMARY_PORT + shard);
            Programs.runProgramWithInput(
                    Settings.readResource("authorize.lua"),
                    "valkey-cli",
                    "-e",
                    "-h",
                    host,
                    "-p",
                    port,
                    "-x",
                    "FUNCTION",
                    "LOAD");
            startServer(
                    lab,
                    "replica-" + shard,
                    getZone(shard + 1),
                    FIRST_REPLICA_PORT + shard,
                    List.of("--replicaof", host, port));
        }
        for (int shard = 0; shard < primaryCount; shard++) {
            lab.waitForLog("replica-" + shard, "Finished with success");
        }
    }

    @Override
    public PeerClient connectClient(PeerLab lab, String zone) {
        EventLoop eventLoop = NettyTransport.createEventLoopGroup(1, lab.getThreadFactory(zone), System::nanoTime)
                .next();
        List<ShardClient> shards = new ArrayList<>();
        for (int shard = 0; shard < settings.getInt("primary_count"); shard++) {
            InetSocketAddress primary = new InetSocketAddress(lab.getHost(getZone(shard)), FIRST_PRIMARY_PORT + shard);
            shards.add(new ShardClient(eventLoop, primary, settings.getInt("connection_count")));
            if (settings.getBoolean("polls_replicas") && getZone(shard).equals(zone)) {
                lab.getThreadFactory(zone)
                        .newThread(() -> ReplicaPoller.pollReplica(primary))
                        .start();
            }
        }
        long intervalNanos = settings.getDuration("batch_interval").toNanos();
        eventLoop.scheduleAtFixedRate(
                () -> shards.forEach(ShardClient::sendBatch), 0, intervalNanos, TimeUnit.NANOSECONDS);
        return charge ->
                shards.get(Peer.findShard(charge.card(), shards.size())).authorizeCharge(charge);
    }

    private static String getZone(int shard) {
        return ZONES.get(shard % ZONES.size());
    }

    private static void startServer(PeerLab lab, String name, String zone, int port, List<String> extraOptions) {
        List<String> command = new ArrayList<>(List.of(findServerProgram(), "--save", ""));
        command.addAll(List.of("--bind", lab.getHost(zone), "--port", Integer.toString(port)));
        command.addAll(List.of("--dir", lab.getServerDirectory(name).toString()));
        command.addAll(List.of(SERVER_OPTIONS.split(" ")));
        command.addAll(extraOptions);
        lab.startServer(name, zone, command);
    }
}
