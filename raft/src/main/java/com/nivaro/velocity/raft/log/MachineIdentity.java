package com.nivaro.velocity.raft.log;

/**
 * The attributes of a machine that survive a reboot, but not a block-level clone of the data volume to another machine.
 * Each is a hash, or 0 if it is missing or unreadable.
 *
 * @param machineIdHash of the operating system's installation
 * @param productUuidHash of the hardware, or of the virtual machine
 */
public record MachineIdentity(long machineIdHash, long productUuidHash) {
    public static final MachineIdentity UNKNOWN = new MachineIdentity(0, 0);

    /** The product UUID decides if both have one: a container can get a new machine id at each start, and a clone keeps it. */
    public boolean differsFrom(MachineIdentity other) {
        return (productUuidHash != 0 && other.productUuidHash != 0)
                ? productUuidHash != other.productUuidHash
                : (machineIdHash != 0 && other.machineIdHash != 0 && machineIdHash != other.machineIdHash);
    }
}
