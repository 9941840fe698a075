package com.nivaro.velocity.simulator.filesystem;

import java.util.Set;

/** A way in which an operation fails, with the message of the C library. */
public enum FileFault {
    /** This operation and all later ones fail until {@link SimulatedFileSystem#restartProcess}. */
    CRASH("The process has crashed", FileOperation.values()),
    DEVICE_ERROR("Input/output error", FileOperation.values()),
    NO_SPACE("No space left on device", FileOperation.CREATE, FileOperation.WRITE, FileOperation.SYNC),
    NO_DESCRIPTOR("Too many open files", FileOperation.OPEN);

    final String message;

    @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
    final Set<FileOperation> operations;

    FileFault(String message, FileOperation... operations) {
        this.message = message;
        this.operations = Set.of(operations);
    }
}
