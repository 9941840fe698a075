package com.nivaro.velocity.protocol.access;

/** What a request requires of its caller. */
public enum Access {
    /** Needs no credential. */
    PUBLIC(0, "nothing"),
    /** Needs a credential, whatever its roles. */
    AUTHENTICATED(0, "a credential"),
    APPEND_TO_STREAM(Role.APPEND.getBit(), "role append"),
    READ_STREAM(Role.READ.getBit(), "role read"),
    DECIDE_ON_STREAM(Role.DECIDE.getBit(), "role decide"),
    LIST_STREAM(Role.LIST.getBit(), "role list"),
    EXPORT_STREAM(Role.EXPORT.getBit(), "role export"),
    ERASE_IN_STREAM(Role.ERASE.getBit(), "role erase"),
    /** Whoever may execute a decision may also look its outcome up. */
    READ_STREAM_OUTCOME(Role.READ.getBit() | Role.DECIDE.getBit(), "role read or decide"),
    /** A client that lists, exports or erases needs the feature level of the cluster. */
    READ_ANY_STREAM(
            Role.READ.getBit() | Role.LIST.getBit() | Role.EXPORT.getBit() | Role.ERASE.getBit(),
            "role read on any stream"),
    READ_ANY_STREAM_OUTCOME(Role.READ.getBit() | Role.DECIDE.getBit(), "role read or decide on any stream"),
    WRITE_ANY_STREAM(Role.APPEND.getBit() | Role.DECIDE.getBit(), "role append or decide on any stream"),
    DECIDE_ON_ANY_STREAM(Role.DECIDE.getBit(), "role decide on any stream"),

    ADMINISTER_CLUSTER(Role.ADMIN.getBit(), "role admin on *");

    private final int roleMask;
    private final String description;

    Access(int roleMask, String description) {
        this.roleMask = roleMask;
        this.description = description;
    }

    /** Returns whether the role is needed on the one stream that the request names. */
    public boolean isPerStream() {
        return this == APPEND_TO_STREAM
                || this == READ_STREAM
                || this == DECIDE_ON_STREAM
                || this == LIST_STREAM
                || this == EXPORT_STREAM
                || this == ERASE_IN_STREAM
                || this == READ_STREAM_OUTCOME;
    }

    /** Returns whether one of the roles in {@code grantedMask} is sufficient. */
    public boolean isGrantedBy(int grantedMask) {
        return roleMask == 0 || (grantedMask & (roleMask | Role.ADMIN.getBit())) != 0;
    }

    public String getDescription() {
        return description;
    }
}
