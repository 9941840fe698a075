package com.nivaro.velocity.simulator.filesystem;

/** The kinds of system calls, by the errors that they can return. */
enum FileOperation {
    OPEN,
    /** Adds a name: a creation, a link or a rename. */
    CREATE,
    DELETE,
    /** Reads content or attributes. */
    READ,
    WRITE,
    SYNC
}
