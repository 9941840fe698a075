package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.testkit.lab.LabTopology;
import com.nivaro.velocity.testkit.lab.ZoneLab;
import com.nivaro.velocity.testkit.lab.ZoneLab.CutScope;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Cuts and delays between the target's zone and the others. */
final class NetworkFaults {
    private static final Duration REPLICATION_DELAY = Duration.ofSeconds(2);

    private NetworkFaults() {}

    static Injection cutZoneWithClients(FaultTarget target) {
        String zone = target.node().zone();
        return applyAndHeal(target, "zone " + zone, lab -> lab.isolateZone(zone, CutScope.NODES_AND_CLIENTS));
    }

    static Injection cutZoneWithoutClients(FaultTarget target) {
        String zone = target.node().zone();
        return applyAndHeal(target, "zone " + zone, lab -> lab.isolateZone(zone, CutScope.NODES));
    }

    /** Drops what the zone sends to, or receives from, one or both of the other zones. */
    static Injection cutOneWay(FaultTarget target) {
        List<String> otherZones = LabTopology.getOtherZones(target.node().zone());
        List<String> peerZones = target.random().nextBoolean() ? otherZones : List.of(target.chooseElement(otherZones));
        boolean isOutgoing = target.random().nextBoolean();
        return cutOneWay(target, peerZones, isOutgoing, chooseScope(target));
    }

    static Injection cutOneWay(FaultTarget target, List<String> peerZones, boolean isOutgoing, CutScope scope) {
        String zone = target.node().zone();
        String peers = String.join("+", peerZones);
        return applyAndHeal(
                target,
                "%s to %s%s".formatted(isOutgoing ? zone : peers, isOutgoing ? peers : zone, describeScope(scope)),
                lab -> lab.cutLinks(
                        zone, isOutgoing ? List.of() : peerZones, isOutgoing ? peerZones : List.of(), scope));
    }

    static Injection cutLink(FaultTarget target) {
        String zone = target.node().zone();
        String peerZone = target.chooseElement(LabTopology.getOtherZones(zone));
        CutScope scope = chooseScope(target);
        return applyAndHeal(
                target,
                "between %s and %s%s".formatted(zone, peerZone, describeScope(scope)),
                lab -> lab.cutLink(zone, peerZone, scope));
    }

    static Injection delayReplication(FaultTarget target) {
        return delayReplication(target, REPLICATION_DELAY);
    }

    static Injection delayReplication(FaultTarget target, Duration delay) {
        String zone = target.node().zone();
        return applyAndHeal(target, "zone %s %s ms behind, then".formatted(zone, delay.toMillis()), lab -> {
            lab.setReplicationDelay(zone, delay);
            target.supervisor().superviseFor(delay);
        });
    }

    private static CutScope chooseScope(FaultTarget target) {
        return target.chooseElement(List.of(CutScope.values()));
    }

    private static String describeScope(CutScope scope) {
        return scope == CutScope.NODES ? ", nodes only," : "";
    }

    private static Injection applyAndHeal(FaultTarget target, String description, Consumer<ZoneLab> fault) {
        ZoneLab lab = target.getCluster().getLab();
        try {
            fault.accept(lab);
            return Injection.createHit(description + " " + target.holdFault());
        } finally {
            lab.healNetwork();
        }
    }
}
