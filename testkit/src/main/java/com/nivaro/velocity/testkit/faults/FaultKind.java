package com.nivaro.velocity.testkit.faults;

import java.io.IOException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Locale;

/** The faults of the suite. {@code docs/internals/testing.md} describes each. */
public enum FaultKind {
    KILL,
    RESTART,
    PAUSE,
    THROTTLE,
    REBOOT,
    CLEAN_REBOOT_DURING_OUTAGE,
    KILL_ALL,
    KILL_DURING_CHECKPOINT,
    KILL_DURING_TRANSFER,
    CLOCK_OFFSET,
    CLOCK_STEP,
    CLOCK_DRIFT,
    CLOCK_FREEZE,
    WIPED_DISK,
    OLD_DISK,
    OLD_DISK_REBOOT,
    LOST_BACKFILL,
    OLD_AND_EMPTY_DISK,
    EMPTY_REPLICA_SET,
    WAL_BIT_FLIP,
    STATE_BIT_FLIP,
    TORN_TAIL,
    REPLACE_DEAD_NODE,
    KILL_DURING_MOVE,
    PAUSE_DURING_MOVE,
    ZONE_CUT,
    ZONE_CUT_NODES_ONLY,
    ONE_WAY_CUT,
    LINK_CUT,
    CUT_DURING_MOVE,
    FOLLOWER_LAG;

    public static FaultKind parseName(String name) {
        return Arrays.stream(values())
                .filter(kind -> kind.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("fault '%s' is not one of %s"
                        .formatted(
                                name,
                                Arrays.stream(values()).map(FaultKind::getName).toList())));
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public boolean needsLab() {
        return EnumSet.range(ZONE_CUT, FOLLOWER_LAG).contains(this);
    }

    boolean losesWrites() {
        return EnumSet.range(LOST_BACKFILL, EMPTY_REPLICA_SET).contains(this);
    }

    boolean stopsMajority() {
        return EnumSet.range(CLEAN_REBOOT_DURING_OUTAGE, KILL_ALL).contains(this) || this == KILL_DURING_TRANSFER;
    }

    boolean changesNodes() {
        return this == CUT_DURING_MOVE
                || EnumSet.range(REPLACE_DEAD_NODE, PAUSE_DURING_MOVE).contains(this);
    }

    /** Injects the fault and ends it. The cluster may not have recovered yet. */
    Injection injectFault(FaultTarget target) throws IOException {
        return switch (this) {
            case KILL -> ProcessFaults.killNode(target);
            case RESTART -> ProcessFaults.restartNode(target);
            case PAUSE -> ProcessFaults.pauseNode(target);
            case THROTTLE -> ProcessFaults.throttleNode(target);
            case REBOOT -> ProcessFaults.rebootNode(target);
            case CLEAN_REBOOT_DURING_OUTAGE -> ProcessFaults.rebootCleanlyDuringOutage(target);
            case KILL_ALL -> ProcessFaults.killAllNodes(target);
            case KILL_DURING_CHECKPOINT -> CheckpointFaults.killDuringCheckpoint(target);
            case KILL_DURING_TRANSFER -> CheckpointFaults.killDuringTransfer(target);
            case CLOCK_OFFSET -> ClockFaults.offsetClock(target);
            case CLOCK_STEP -> ClockFaults.stepClocks(target);
            case CLOCK_DRIFT -> ClockFaults.driftClocks(target);
            case CLOCK_FREEZE -> ClockFaults.freezeClock(target);
            case WIPED_DISK -> DiskFaults.wipeDisk(target);
            case OLD_DISK -> DiskFaults.restoreOldDisk(target, /* deletesMarker= */ false);
            case OLD_DISK_REBOOT -> DiskFaults.restoreOldDisk(target, /* deletesMarker= */ true);
            case LOST_BACKFILL -> DataLossFaults.loseBackfill(target);
            case OLD_AND_EMPTY_DISK -> DataLossFaults.restoreOldBesideEmptyDisk(target);
            case EMPTY_REPLICA_SET -> DataLossFaults.wipeReplicaSet(target);
            case WAL_BIT_FLIP -> WalFaults.flipBit(target);
            case STATE_BIT_FLIP -> DiskFaults.flipStateBits(target);
            case TORN_TAIL -> WalFaults.tearTail(target);
            case REPLACE_DEAD_NODE -> MembershipFaults.replaceDeadNode(target);
            case KILL_DURING_MOVE -> MembershipFaults.replaceNode(target, ProcessFaults::killNode);
            case PAUSE_DURING_MOVE -> MembershipFaults.replaceNode(target, ProcessFaults::pauseNode);
            case CUT_DURING_MOVE -> MembershipFaults.replaceNode(target, NetworkFaults::cutZoneWithClients);
            case ZONE_CUT -> NetworkFaults.cutZoneWithClients(target);
            case ZONE_CUT_NODES_ONLY -> NetworkFaults.cutZoneWithoutClients(target);
            case ONE_WAY_CUT -> NetworkFaults.cutOneWay(target);
            case LINK_CUT -> NetworkFaults.cutLink(target);
            case FOLLOWER_LAG -> NetworkFaults.delayReplication(target);
        };
    }
}
