package com.nivaro.velocity.raft.log;

/**
 * The attributes of a log's directory that survive a reboot and a rename, but not a copy of the files.
 *
 * @param creationNanos 0 if the file system does not report it
 */
public record FileIdentity(long inode, long creationNanos) {
    public static final FileIdentity UNKNOWN = new FileIdentity(0, 0);

    public boolean differsFrom(FileIdentity other) {
        return areKnownAndDifferent(inode, other.inode) || areKnownAndDifferent(creationNanos, other.creationNanos);
    }

    private static boolean areKnownAndDifferent(long first, long second) {
        return first != 0 && second != 0 && first != second;
    }
}
