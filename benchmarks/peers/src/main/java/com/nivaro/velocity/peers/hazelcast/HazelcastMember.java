package com.nivaro.velocity.peers.hazelcast;

import com.hazelcast.config.Config;
import com.hazelcast.config.InMemoryFormat;
import com.hazelcast.config.NetworkConfig;
import com.hazelcast.core.Hazelcast;
import java.util.List;

/** The process of one member. */
final class HazelcastMember {
    static final int PORT = 5701;
    static final String MAP_NAME = "cards";
    static final String READY_LINE = "all members have joined";

    private HazelcastMember() {}

    /** Takes this member's host, and the addresses of all members separated by commas. */
    public static void main(String[] arguments) {
        String host = arguments[0];
        List<String> members = List.of(arguments[1].split(","));
        Config config = new Config()
                .setProperty("hazelcast.phone.home.enabled", "false")
                .setProperty("hazelcast.socket.bind.any", "false")
                .setProperty("hazelcast.local.localAddress", host)
                .setProperty("hazelcast.logging.type", "slf4j")
                .setProperty("hazelcast.partition.count", "1999")
                .setProperty("hazelcast.initial.min.cluster.size", Integer.toString(members.size()))
                .setProperty("hazelcast.wait.seconds.before.join", "0");
        config.getMetricsConfig().setEnabled(false);
        NetworkConfig network = config.getNetworkConfig().setPort(PORT).setPortAutoIncrement(false);
        network.getInterfaces().setEnabled(true).addInterface(host);
        network.getJoin().getMulticastConfig().setEnabled(false);
        network.getJoin().getAutoDetectionConfig().setEnabled(false);
        network.getJoin().getTcpIpConfig().setEnabled(true).setMembers(members);
        WireTypes.registerTypes(config.getSerializationConfig());
        config.getMapConfig(MAP_NAME)
                .setBackupCount(1)
                .setAsyncBackupCount(0)
                .setInMemoryFormat(InMemoryFormat.OBJECT)
                .setStatisticsEnabled(false);
        Hazelcast.newHazelcastInstance(config);
        System.out.println(READY_LINE);
    }
}
