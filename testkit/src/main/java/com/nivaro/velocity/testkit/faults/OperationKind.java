package com.nivaro.velocity.testkit.faults;

import java.util.Arrays;
import java.util.Locale;

/** The operations that overlap with the faults. {@code docs/internals/testing.md} describes each. */
public enum OperationKind {
    SCHEMA_APPLY(Group.SCHEMA),
    SCHEMA_BACKFILL(Group.SCHEMA),
    SCHEMA_ROLLBACK(Group.SCHEMA),
    BACKUP(Group.BACKUP),
    RESTORE(Group.BACKUP),
    ADD_NODE(Group.NODES),
    DRAIN_NODE(Group.NODES),
    REPLACE_NODE(Group.NODES);

    /** At most one operation of a group runs at a time. */
    enum Group {
        SCHEMA,
        BACKUP,
        NODES
    }

    private final Group group;

    OperationKind(Group group) {
        this.group = group;
    }

    public static OperationKind parseName(String name) {
        return Arrays.stream(values())
                .filter(kind -> kind.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("operation '%s' is not one of %s"
                        .formatted(
                                name,
                                Arrays.stream(values())
                                        .map(OperationKind::getName)
                                        .toList())));
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    Group getGroup() {
        return group;
    }
}
