package com.nivaro.velocity.protocol;

/** Whether a partition still has an offset that it once acknowledged. The ordinal is sent. */
public enum PositionStatus {
    KEPT,
    /** An operator has accepted its loss. */
    GIVEN_UP,
    /** It is missing, and no operator has accepted that: two disks were rolled back. */
    LOST
}
