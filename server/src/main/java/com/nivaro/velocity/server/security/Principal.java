package com.nivaro.velocity.server.security;

import com.nivaro.velocity.protocol.access.Access;
import com.nivaro.velocity.protocol.access.Role;
import java.util.Map;

/**
 * An authenticated caller.
 *
 * @param roleMasksByStream bits of {@link Role}; those of {@link #ALL_STREAMS} apply to every stream
 */
public record Principal(String name, Map<String, Integer> roleMasksByStream) {
    public static final String ALL_STREAMS = "*";

    /** Every caller of a node that has no {@code credentials_file}. Credential names cannot have parentheses. */
    static final Principal ANONYMOUS =
            new Principal("(anonymous)", Map.of(ALL_STREAMS, Role.ADMIN.getBit() | Role.HASH_KEY.getBit()));

    /** A client inside a node, such as that of the HTTP API. */
    static final Principal NODE = new Principal("(node)", ANONYMOUS.roleMasksByStream);

    /** {@code stream} matters only if {@link Access#isPerStream}. */
    public boolean isAllowed(Access access, String stream) {
        return access.isGrantedBy(
                switch (access) {
                    case READ_ANY_STREAM, READ_ANY_STREAM_OUTCOME -> getCombinedRoleMask();
                    default -> getRoleMask(access.isPerStream() ? stream : ALL_STREAMS);
                });
    }

    boolean mayHoldHashKey(String stream) {
        return (getRoleMask(stream) & Role.HASH_KEY.getBit()) != 0;
    }

    /** Returns the roles that the caller has on at least one stream. */
    int getCombinedRoleMask() {
        return roleMasksByStream.values().stream().reduce(0, (left, right) -> left | right);
    }

    int getRoleMask(String stream) {
        return roleMasksByStream.getOrDefault(stream, 0) | roleMasksByStream.getOrDefault(ALL_STREAMS, 0);
    }
}
