package com.nivaro.velocity.testkit.lab;

import static com.nivaro.velocity.testkit.lab.LabNetwork.MTU;
import static com.nivaro.velocity.testkit.lab.LabTopology.ZONES;

import com.nivaro.velocity.testkit.os.Programs;
import java.time.Duration;

/**
 * Joins each pair of zones with two veth pairs, one between nodes and one for clients, and delays them with netem. A
 * link without delay does not need netem.
 */
record VethLinks(LabTopology topology, Duration oneWayDelay) implements ZoneLinks {
    private static final String NODE_LINK = "nodes-";
    private static final String CLIENT_LINK = "clients-";
    private static final int CLIENT_ROUTING_TABLE = 2;

    static boolean isNetemAvailable(LabTopology topology) {
        String namespace = topology.getZoneNamespace(ZONES.getFirst());
        try {
            runQdiscCommand(namespace, "add dev lo root netem");
        } catch (IllegalStateException kernelHasNoNetem) {
            return false;
        }
        runQdiscCommand(namespace, "delete dev lo root");
        return true;
    }

    @Override
    public void createLinks() {
        for (String zone : ZONES) {
            NetworkNamespace namespace = new NetworkNamespace(topology.getZoneNamespace(zone));
            namespace.runIpCommands("rule add iif clients table " + CLIENT_ROUTING_TABLE);
            for (String peer : LabTopology.getOtherZones(zone)) {
                for (String link : new String[] {NODE_LINK, CLIENT_LINK}) {
                    if (zone.compareTo(peer) < 0) {
                        namespace.runIpCommands("link add %s mtu %s type veth peer name %s mtu %s netns %s"
                                .formatted(link + peer, MTU, link + zone, MTU, topology.getZoneNamespace(peer)));
                    }
                    namespace.runIpCommands("link set %s up".formatted(link + peer));
                    if (oneWayDelay.isPositive()) {
                        setLinkDelay(zone, link + peer, oneWayDelay);
                    }
                }
                namespace.runIpCommands("""
                        route add %1$s dev %3$s src %5$s
                        route add %2$s via %1$s dev %4$s onlink src %5$s
                        route add %1$s dev %4$s table %6$s
                        """.formatted(
                                topology.getNodeAddress(peer),
                                topology.getClientAddress(peer),
                                NODE_LINK + peer,
                                CLIENT_LINK + peer,
                                topology.getNodeAddress(zone),
                                CLIENT_ROUTING_TABLE));
            }
        }
    }

    @Override
    public void setReplicationDelay(String zone, Duration extraDelay) {
        if (extraDelay.isZero() && !isNetemAvailable(topology)) {
            return;
        }
        for (String destination : ZONES) {
            Duration delay = destination.equals(zone) ? oneWayDelay.plus(extraDelay) : oneWayDelay;
            LabTopology.getOtherZones(destination)
                    .forEach(source -> setLinkDelay(source, NODE_LINK + destination, delay));
        }
    }

    private void setLinkDelay(String zone, String device, Duration delay) {
        runQdiscCommand(
                topology.getZoneNamespace(zone),
                "replace dev %s root netem delay %sus limit 1000000".formatted(device, delay.toNanos() / 1000));
    }

    private static void runQdiscCommand(String namespace, String arguments) {
        Programs.runProgramWithInput("qdisc " + arguments, "tc", "-netns", namespace, "-batch", "-");
    }
}
