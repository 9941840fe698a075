package com.nivaro.velocity.testkit.lab;

import java.time.Duration;

/** The delayed links between the zones of a lab. */
sealed interface ZoneLinks permits VethLinks, TunLinks {
    static ZoneLinks selectLinks(LabTopology topology, Duration roundTrip, boolean usesTun) {
        Duration oneWayDelay = roundTrip.dividedBy(2);
        return usesTun ? new TunLinks(topology, oneWayDelay) : new VethLinks(topology, oneWayDelay);
    }

    /** Called once, by the lab's supervisor process. */
    void createLinks();

    /** Adds {@code extraDelay} to packets from other zones' nodes to the nodes of {@code zone}, and to no other zone. */
    void setReplicationDelay(String zone, Duration extraDelay);
}
