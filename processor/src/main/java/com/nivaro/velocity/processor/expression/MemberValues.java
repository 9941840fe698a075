package com.nivaro.velocity.processor.expression;

import com.nivaro.velocity.protocol.codec.ByteReader;

/** The values that one evaluation reads. */
public interface MemberValues {
    enum Presence {
        ABSENT,
        EXACT,
        /** A capped count: the true value is this number or any higher one. */
        LOWER_BOUND,
        /** An aggregate whose window no longer covers the time of the event that is being checked. */
        EXPIRED
    }

    /** Prepares the value of {@code member} for the getters, and returns whether it has one. */
    Presence loadMember(Member member);

    /** Returns an integer, 0 or 1 for a boolean, or the bits of a double. The member must have a value. */
    long getNumber(Member member);

    /** Returns the value of an integer member, or {@link LinearForm#UNKNOWN} unless it is {@link Presence#EXACT}. */
    default long findExactNumber(Member member) {
        return loadMember(member) == Presence.EXACT ? getNumber(member) : LinearForm.UNKNOWN;
    }

    /** Returns a reader at the {@code text} encoding of a string, valid until the next call. */
    ByteReader openText(Member member);
}
