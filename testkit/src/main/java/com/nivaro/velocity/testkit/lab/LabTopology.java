package com.nivaro.velocity.testkit.lab;

import java.nio.file.Path;
import java.util.List;

/**
 * The names and addresses of one lab.
 *
 * <p>An address is {@code 127.<lab id>.<zone number>.<role>}. Without the lab's routes it is an ordinary loopback
 * address, so a packet for a lab that no longer exists cannot leave the machine.
 */
public record LabTopology(int labId) {
    public static final List<String> ZONES = List.of("a", "b", "c");

    static final int MIN_LAB_ID = 64;
    static final int MAX_LAB_ID = 254;
    static final int NODE_ROLE = 1;
    static final Path STATE_DIRECTORY = Path.of("/run/velocity-lab");

    private static final int CLIENT_ROLE = 2;
    private static final int HOST_ROLE = 3;

    /** Returns 1, 2 or 3. */
    static int getZoneNumber(String zone) {
        return ZONES.indexOf(checkZone(zone)) + 1;
    }

    static String checkZone(String zone) {
        if (!ZONES.contains(zone)) {
            throw new IllegalArgumentException("zone '%s' is not one of %s".formatted(zone, ZONES));
        }
        return zone;
    }

    public static List<String> getOtherZones(String zone) {
        return ZONES.stream().filter(other -> !other.equals(zone)).toList();
    }

    public String getZoneNamespace(String zone) {
        return "velocity-%s-%s".formatted(labId, checkZone(zone));
    }

    /** Clients are attached to their zone from a namespace of their own, so that a cut can tell them from nodes. */
    public String getClientNamespace(String zone) {
        return getZoneNamespace(zone) + "-clients";
    }

    public String getNodeAddress(String zone) {
        return formatAddress(zone, NODE_ROLE);
    }

    public String getClientAddress(String zone) {
        return formatAddress(zone, CLIENT_ROLE);
    }

    String getHostAddress(String zone) {
        return formatAddress(zone, HOST_ROLE);
    }

    String getHostDevice(String zone) {
        return "velocity%s%s".formatted(labId, zone);
    }

    Path getLockFile() {
        return STATE_DIRECTORY.resolve(labId + ".lock");
    }

    Path getReplicationDelayFile() {
        return STATE_DIRECTORY.resolve(labId + ".delay");
    }

    private String formatAddress(String zone, int role) {
        return "127.%s.%s.%s".formatted(labId, getZoneNumber(zone), role);
    }
}
