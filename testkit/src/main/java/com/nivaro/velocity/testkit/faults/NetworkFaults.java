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
        List<String> ownZone = List.of(target.node().zone());
        List<String> otherZones = LabTopology.getOtherZones(ownZone.getFirst());
        List<String> peerZones = target.random().nextBoolean() ? otherZones : List.of(target.chooseElement(otherZones));
        boolean isOutgoing = target.random().nextBoolean();
        List<String> sources = isOutgoing ? ownZone : peerZones;
        List<String> destinations = isOutgoing ? peerZones : ownZone;
        CutScope scope = chooseScope(target);
        return applyAndHeal(
                target,
                "%s to %s%s".formatted(String.join("+", sources), String.join("+", destinations), describeScope(scope)),
                lab -> sources.forEach(
                        source -> destinations.forEach(destination -> lab.cutOneWay(source, destination, scope))));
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
        String zone = target.node().zone();
        return applyAndHeal(target, "zone %s 2 s behind, then".formatted(zone), lab -> {
            lab.setReplicationDelay(zone, REPLICATION_DELAY);
            target.supervisor().superviseFor(REPLICATION_DELAY);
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
