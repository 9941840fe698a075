package com.nivaro.velocity.peers.hazelcast;

import static com.nivaro.velocity.testkit.lab.LabTopology.ZONES;

import com.hazelcast.client.HazelcastClient;
import com.hazelcast.client.config.ClientConfig;
import com.hazelcast.map.IMap;
import com.nivaro.velocity.peers.Peer;
import com.nivaro.velocity.peers.PeerLab;
import com.nivaro.velocity.peers.Settings;
import com.nivaro.velocity.testkit.peer.PeerClient;
import java.util.List;

/** One member and one client, which connects to all members, in each zone. */
public record HazelcastPeer(Settings settings) implements Peer {
    @Override
    public void startServers(PeerLab lab) {
        String members = String.join(",", lab.getAddresses(HazelcastMember.PORT));
        for (String zone : ZONES) {
            lab.startJavaServer(
                    "member-" + zone,
                    zone,
                    settings.getList("member_options"),
                    HazelcastMember.class.getName(),
                    List.of(lab.getHost(zone), members));
        }
        ZONES.forEach(zone -> lab.waitForLog("member-" + zone, HazelcastMember.READY_LINE));
    }

    @Override
    public PeerClient connectClient(PeerLab lab, String zone) {
        ClientConfig config = new ClientConfig().setProperty("hazelcast.logging.type", "slf4j");
        for (String property : settings.getList("client_properties")) {
            String[] nameAndValue = property.split("=", 2);
            config.setProperty(nameAndValue[0], nameAndValue[1]);
        }
        config.getNetworkConfig().setAddresses(lab.getAddresses(HazelcastMember.PORT));
        config.getNetworkConfig().getAutoDetectionConfig().setEnabled(false);
        config.getNetworkConfig().getSocketOptions().setTcpNoDelay(settings.getBoolean("client_tcp_no_delay"));
        config.getMetricsConfig().setEnabled(false);
        WireTypes.registerTypes(config.getSerializationConfig());
        IMap<Long, CardWindow> cards =
                HazelcastClient.newHazelcastClient(config).getMap(HazelcastMember.MAP_NAME);
        // Makes the members assign the partitions.
        cards.clear();
        // Without an executor, every callback would be handed to the common pool.
        return charge -> cards.submitToKey(charge.card(), new AuthorizeProcessor(charge))
                .thenApplyAsync(totals -> new PeerClient.Totals(totals[0], totals[1]), Runnable::run);
    }
}
