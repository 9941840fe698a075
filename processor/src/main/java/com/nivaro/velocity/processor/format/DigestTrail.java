package com.nivaro.velocity.processor.format;

/**
 * The values that a {@link StateDigest} has had between the entries of one checkpoint interval. A replica stores them, so
 * that it can later confirm the state of a peer whose checkpoint lies between two samples.
 *
 * @param values an {@code i64} each
 * @param hasAbsentPeer whether a peer has missed the last samples, so that its checkpoint may be of any age
 */
@SuppressWarnings("ArrayRecordComponent")
public record DigestTrail(byte[] values, boolean hasAbsentPeer) {
    public static final DigestTrail EMPTY = new DigestTrail(new byte[0], false);
}
